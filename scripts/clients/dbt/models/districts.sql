{{ config(materialized='table', indexes=[{'columns': ['district']}]) }}
select district, count(*) as readings, sum(kwh) as kwh
from {{ ref('good_readings') }} join {{ ref('meters') }} using (meter)
group by district
