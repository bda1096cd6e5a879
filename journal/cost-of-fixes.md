# What the fixes cost

1bff178b against 5fe7e27c, alternately, on 16 cores of an idle virtual machine. Each [bug's entry](bugs/README.md) has its costs in availability and formats.

```sh
python bench/generate.py nightly --out data --seed 9271
taskset -c 0-15 python bench/compare.py --workload data --repeats 1 "willow --worker-memory-mib 8192"
PYTHONPATH=bench taskset -c 0-15 python -m speed.latency
```

| Three runs | Before | After |
|---|---|---|
| Nightly workload, makespan, s | 33.4, 27.2, 26.7 | 29.0, 25.4, 25.4 |
| Its CPU time, s | 513, 414, 408 | 442, 387, 388 |
| Small job, median of 100, ms | 39, 36, 37 | 38, 38, 41 |
| `willow sql "SELECT 1"`, median of 5, s | 0.39, 0.35, 0.36 | 0.37, 0.37, 0.38 |

All six nights matched DuckDB's rows and order. An added query compared the small job's last table in each run with DuckDB's rows, and it matched.
The ranges overlap, so these runs show no cost, and would hide one of about 10%. They outdate no figure of [the manual](../docs/performance.md).
Neither workload writes to S3 or Iceberg, changes rows, or has a large regular expression, where several fixes add work.
