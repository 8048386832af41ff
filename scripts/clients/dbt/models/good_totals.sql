{{ config(materialized='materialized_view') }}
select district, sum(kwh) as kwh
from {{ ref('good_readings') }} join {{ ref('meters') }} using (meter)
group by district
