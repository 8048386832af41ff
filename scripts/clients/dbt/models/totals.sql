{{ config(materialized='materialized_view') }}
select meter, count(*) as readings, sum(kwh) as kwh from {{ source('raw', 'readings') }} group by meter
