{{ config(schema='reports') }}
select district from {{ ref('districts') }} where kwh > 2
