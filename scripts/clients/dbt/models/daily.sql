{{ config(materialized='incremental', unique_key=['meter', 'day'], on_schema_change='append_new_columns') }}
select meter, ts::date as day, sum(kwh) as kwh
{% if var('counted', false) %} , count(*) as readings {% endif %}
from {{ ref('good_readings') }}
{% if is_incremental() %} where ts::date >= (select max(day) from {{ this }}) {% endif %}
group by 1, 2
