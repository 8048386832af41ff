{{ config(materialized='incremental') }}
select * from {{ ref('good_readings') }}
{% if is_incremental() %} where ts > (select max(ts) from {{ this }}) {% endif %}
