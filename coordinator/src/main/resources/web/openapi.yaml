openapi: 3.1.0
info:
  title: Willow REST API
  version: "1"
  description: Every coordinator serves every path. After status 503 or a lost connection, repeat the request with the same id on any coordinator.
security:
  - token: []
paths:
  /api/v1/cluster:
    get:
      summary: List the nodes.
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/ClusterStatus" }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/workers/{id}/timeline:
    parameters:
      - { name: id, in: path, required: true, schema: { type: string } }
    get:
      summary: Get a worker's recent memory samples.
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { type: array, items: { $ref: "#/components/schemas/MemorySample" } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/workers/{id}/drain:
    parameters:
      - { name: id, in: path, required: true, schema: { type: string } }
    put:
      summary: Start draining a worker.
      responses:
        "200":
          description: Success.
        default: { $ref: "#/components/responses/Error" }
    delete:
      summary: Stop draining a worker.
      responses:
        "200":
          description: Success.
        default: { $ref: "#/components/responses/Error" }
  /api/v1/workers/{id}/memory-budget:
    parameters:
      - { name: id, in: path, required: true, schema: { type: string } }
    put:
      summary: Limit the memory that a worker grants, until it restarts. The pool size or more removes the limit.
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/MemoryBudget" }
      responses:
        "200":
          description: Success.
        default: { $ref: "#/components/responses/Error" }
  /api/v1/runs:
    post:
      summary: Submit jobs. The id is an idempotency key.
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/RunRequest" }
      responses:
        "200":
          description: Success.
        default: { $ref: "#/components/responses/Error" }
  /api/v1/runs/{id}:
    parameters:
      - { name: id, in: path, required: true, schema: { type: string } }
      - { name: wait_millis, in: query, schema: { type: integer, default: 0 } }
    get:
      summary: Get a run's report, after waiting up to wait_millis for its end.
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/RunReport" }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/jobs:
    parameters:
      - { name: limit, in: query, schema: { type: integer, default: 1000 } }
    get:
      summary: List jobs, newest first.
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { type: array, items: { $ref: "#/components/schemas/JobStatus" } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/jobs/{id}:
    parameters:
      - { name: id, in: path, required: true, schema: { type: string } }
    get:
      summary: Get a job by id or name.
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/JobDetail" }
        default: { $ref: "#/components/responses/Error" }
    delete:
      summary: Cancel a job.
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/JobStatus" }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/queries:
    post:
      summary: Run statements in order, and stream the result of the last.
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/QueryRequest" }
      responses:
        "200":
          description: JSON Lines. The first line is an array of ColumnInfo; each further line is a row as an array. A failure while streaming drops the connection before the last chunk.
        default: { $ref: "#/components/responses/Error" }
  /api/v1/tables:
    get:
      summary: List tables and views.
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { type: array, items: { $ref: "#/components/schemas/TableInfo" } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/tables/{id}:
    parameters:
      - { name: id, in: path, required: true, schema: { type: string } }
    get:
      summary: Describe a table by name.
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/TableInfo" }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/attachments:
    post:
      summary: Attach files as a table.
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/TableSource" }
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/TableInfo" }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/imports:
    post:
      summary: Copy files into the replicated store.
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/TableSource" }
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/TableInfo" }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/exports:
    post:
      summary: Write a table as Parquet files.
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/ExportRequest" }
      responses:
        "200":
          description: Success.
        default: { $ref: "#/components/responses/Error" }
  /health/live:
    get:
      summary: Succeeds while the process serves requests. Its `instance_id` changes with each start.
      responses:
        "200":
          description: Success.
        default: { $ref: "#/components/responses/Error" }
  /health/ready:
    get:
      summary: Succeeds while there is a leader and a worker.
      responses:
        "200":
          description: Success.
        default: { $ref: "#/components/responses/Error" }
  /metrics:
    get:
      summary: Get cluster-wide metrics.
      responses:
        "200":
          description: Prometheus text format.
        default: { $ref: "#/components/responses/Error" }
components:
  securitySchemes:
    token: { type: http, scheme: bearer }
  responses:
    Error:
      description: A failure with its cause.
      content:
        application/json:
          schema: { $ref: "#/components/schemas/Error" }
  schemas:
    Error:
      type: object
      properties:
        kind: { enum: [invalid_request, unauthenticated, forbidden, not_found, conflict, too_large, queue_full, internal, unavailable] }
        error: { type: string }
    ClusterStatus:
      type: object
      properties:
        nodes: { type: array, items: { $ref: "#/components/schemas/NodeStatus" } }
        under_replicated_file_count: { type: integer, format: int64 }
    ColumnInfo:
      type: object
      properties:
        name: { type: string }
        type: { type: string }
    ExportRequest:
      type: object
      required: [name, directory]
      properties:
        name: { type: string }
        directory: { type: string }
    JobDetail:
      type: object
      properties:
        status: { $ref: "#/components/schemas/JobStatus" }
        sql: { type: string }
        stages: { type: array, items: { $ref: "#/components/schemas/StageStatus" } }
    JobStatus:
      type: object
      properties:
        id: { type: string }
        run_id: { type: string }
        name: { type: string }
        state: { enum: [queued, running, committed, refused, failed, skipped, cancelled] }
        submitted_at_millis: { type: integer, format: int64 }
        seconds: { type: number }
        progress: { type: number }
        started_task_count: { type: integer, format: int64 }
        spilled_bytes: { type: integer, format: int64 }
        error: { oneOf: [{ type: string }, { type: "null" }] }
        wait_reason: { oneOf: [{ type: string }, { type: "null" }] }
    MemoryBudget:
      type: object
      required: [bytes]
      properties:
        bytes: { type: integer, format: int64, minimum: 0 }
    MemorySample:
      type: object
      properties:
        time_millis: { type: integer, format: int64 }
        granted_bytes: { type: integer, format: int64 }
        predicted_bytes: { type: integer, format: int64 }
        limit_bytes: { type: integer, format: int64 }
        spilled_bytes: { type: integer, format: int64 }
        pause_count: { type: integer, format: int64 }
    NodeStatus:
      type: object
      properties:
        id: { type: string }
        role: { enum: [coordinator, worker] }
        state: { enum: [up, down] }
        leader: { type: boolean }
        host: { type: string }
        pid: { type: integer, format: int64 }
        data_dir: { type: string }
        url: { type: string }
        load: { oneOf: [{ $ref: "#/components/schemas/WorkerLoad" }, { type: "null" }] }
        wait_reason: { type: [string, "null"] }
    QueryRequest:
      type: object
      required: [id, sql]
      properties:
        id: { type: string }
        sql: { type: string }
        parameters: { type: object, additionalProperties: { type: string } }
    RunReport:
      type: object
      properties:
        id: { type: string }
        finished: { type: boolean }
        seconds: { type: number }
        jobs: { type: array, items: { $ref: "#/components/schemas/JobStatus" } }
        workers: { type: array, items: { $ref: "#/components/schemas/WorkerUsage" } }
        spilled_bytes: { type: integer, format: int64 }
        shrink_count: { type: integer, format: int64 }
        pause_count: { type: integer, format: int64 }
        task_retry_count: { type: integer, format: int64 }
        speculative_task_count: { type: integer, format: int64 }
    WorkerUsage:
      type: object
      properties:
        id: { type: string }
        pool_bytes: { type: integer, format: int64 }
        peak_granted_bytes: { type: integer, format: int64 }
        mean_active_tasks: { type: number }
        busy_fraction_while_queued: { type: number }
    RunRequest:
      type: object
      required: [id, jobs]
      properties:
        id: { type: string }
        jobs: { type: array, items: { $ref: "#/components/schemas/JobSource" } }
        max_jobs: { type: integer }
        priority: { type: integer }
        parameters: { type: object, additionalProperties: { type: string } }
    JobSource:
      type: object
      required: [name, sql]
      properties:
        name: { type: string }
        sql: { type: string }
    StageStatus:
      type: object
      properties:
        id: { type: integer }
        plan: { type: string }
        task_count: { type: integer }
        running_task_count: { type: integer }
        finished_task_count: { type: integer }
        output_rows: { type: integer, format: int64 }
        output_bytes: { type: integer, format: int64 }
        cpu_seconds: { type: number }
        mean_task_seconds: { type: number }
        max_task_seconds: { type: number }
        input_stage_ids: { type: array, items: { type: integer } }
        max_task_cpu_seconds: { type: number }
        mean_peak_task_bytes: { type: integer, format: int64 }
        mean_prediction_error_bytes: { type: integer, format: int64 }
        peak_task_bytes: { type: integer, format: int64 }
        spilled_bytes: { type: integer, format: int64 }
        pause_count: { type: integer, format: int64 }
        wait_reasons: { type: object, additionalProperties: { type: integer } }
    TableInfo:
      type: object
      properties:
        name: { type: string }
        kind: { enum: [stored, attached, view] }
        columns: { type: array, items: { $ref: "#/components/schemas/ColumnInfo" } }
        partition_columns: { type: array, items: { type: string } }
        row_count: { type: integer, format: int64 }
        size_bytes: { type: integer, format: int64 }
        file_count: { type: integer }
        definition: { oneOf: [{ type: string }, { type: "null" }] }
        warnings:
          description: After an attach or import, the columns that may be meant as another type.
          type: array
          items: { type: string }
    TableSource:
      type: object
      required: [id, name, path]
      properties:
        id: { type: string }
        name: { type: string }
        path: { type: string }
        options: { type: object, additionalProperties: { type: string } }
        replace: { type: boolean }
    WorkerLoad:
      type: object
      properties:
        cores: { type: integer }
        pool_bytes: { type: integer, format: int64 }
        granted_bytes: { type: integer, format: int64 }
        running_task_count: { type: integer }
        queued_task_count: { type: integer }
        paused_task_count: { type: integer }
        spilled_bytes: { type: integer, format: int64 }
        pause_count: { type: integer, format: int64 }
        watchdog_report_count: { type: integer, format: int64 }
        live_page_count: { type: integer, format: int64 }
        spill_used_bytes: { type: integer, format: int64 }
        revocation_count: { type: integer, format: int64 }
        safe_point_p99_micros: { type: integer, format: int64 }
        first_freed_p99_micros: { type: integer, format: int64 }
        disks:
          type: array
          items:
            type: object
            properties:
              data_dir: { type: string }
              usable: { type: boolean }
              free_bytes: { type: integer }
              fault_count: { type: integer }
              last_fault: { type: string }
        draining: { type: boolean }
        drained: { type: boolean }
