select meter, ts, kwh from {{ source('raw', 'readings') }} where quality = 'A'
