#!/usr/bin/env bash
# A workflow scheduler's shell step: nightly-step.sh JOBS_DIRECTORY RUN_DATE [REVISION]
#
# The run id is an idempotency key. A retry of this step waits for the run that the first attempt
# submitted, and runs only its failed jobs again, so no job commits twice. Pass a new REVISION to
# run all jobs again, and for each further directory of the same name.
set -euo pipefail
jobs_directory=${1:?pass the directory of .sql files}
run_date=${2:?pass the run date, such as 2026-03-14}
run_id=nightly-$(basename "$jobs_directory")-$run_date-${3:-1}

exec willow run "$jobs_directory" --id "$run_id" --retry-failed --param "run_date=$run_date" --report "$run_id.json"
