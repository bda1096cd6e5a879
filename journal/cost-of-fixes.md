# What the fixes cost

1bff178b against 4e131d96, alternately, on 16 cores of an idle virtual machine. Each [bug's entry](README.md#bugs) has its costs in availability and formats.

```sh
python bench/generate.py nightly --out data --seed 9271
taskset -c 0-15 python bench/compare.py --workload data --repeats 1 "willow --worker-memory-mib 8192"
PYTHONPATH=bench taskset -c 0-15 python -m speed.latency
```

| Three runs | Before | After |
|---|---|---|
| Nightly workload, makespan, s | 32.1, 28.4, 28.2 | 31.8, 30.7, 27.9 |
| Its CPU time, s | 492, 432, 430 | 486, 467, 422 |
| Small job, median of 100, ms | 45, 47, 38 | 42, 43, 38 |
| `willow sql "SELECT 1"`, median of 5, s | 0.48, 0.40, 0.37 | 0.39, 0.41, 0.34 |

All six nights matched DuckDB's rows and order. The small job's rows were not checked. The ranges overlap, so these runs show no cost, and would hide one of about 10%.
Neither workload writes to S3 or Iceberg, changes rows, or has a large regular expression, where several fixes add work.
