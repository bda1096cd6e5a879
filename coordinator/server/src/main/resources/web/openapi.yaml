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
  /api/v1/coordinators:
    get:
      summary: List the coordinators with their phases.
      responses:
        "200":
          description: All present and former coordinators.
          content:
            application/json:
              schema: { type: array, items: { $ref: "#/components/schemas/CoordinatorInfo" } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/coordinators/{id}:
    parameters:
      - { name: id, in: path, required: true, schema: { type: string } }
    put:
      parameters: [{ $ref: "#/components/parameters/CallId" }]
      summary: Let a new coordinator join. It votes once its process runs and has caught up.
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/NewCoordinator", required: [host, rpc_port, raft_port, http_port] }
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/JoinInfo" }
        default: { $ref: "#/components/responses/Error" }
    delete:
      parameters: [{ $ref: "#/components/parameters/CallId" }]
      summary: Start removing a coordinator. Answers 409 unless a majority of the remaining ones is up.
      responses:
        "200":
          description: All present and former coordinators.
          content:
            application/json:
              schema: { type: array, items: { $ref: "#/components/schemas/CoordinatorInfo" } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/feature-levels:
    get:
      summary: Get the active feature level, and the levels that each node supports.
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/FeatureLevelStatus" }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/workers/{id}/timeline:
    parameters:
      - { name: id, in: path, required: true, schema: { type: string } }
      - { name: minutes, in: query, schema: { type: integer, default: 10 } }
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
      parameters: [{ $ref: "#/components/parameters/CallId" }]
      summary: Start draining a worker. Answers 409 if one of several hosts, or one of several workers, would remain.
      responses:
        "200":
          description: Success.
        default: { $ref: "#/components/responses/Error" }
    delete:
      parameters: [{ $ref: "#/components/parameters/CallId" }]
      summary: Stop draining a worker.
      responses:
        "200":
          description: Success.
        default: { $ref: "#/components/responses/Error" }
  /api/v1/workers/{id}/forced-drain:
    parameters:
      - { name: id, in: path, required: true, schema: { type: string } }
    put:
      parameters: [{ $ref: "#/components/parameters/CallId" }]
      summary: Start draining a worker, even if only one host or one worker remains.
      responses:
        "200":
          description: Success.
        default: { $ref: "#/components/responses/Error" }
  /api/v1/catalogs/{name}:
    parameters:
      - { name: name, in: path, required: true, schema: { type: string } }
    delete:
      parameters: [{ $ref: "#/components/parameters/CallId" }]
      summary: Forget the name of an external catalog. Answers 409 while a coordinator has its settings.
      responses:
        "200":
          description: Success.
        default: { $ref: "#/components/responses/Error" }
  /api/v1/workers/{id}/memory-budget:
    parameters:
      - { name: id, in: path, required: true, schema: { type: string } }
    put:
      parameters: [{ $ref: "#/components/parameters/CallId" }]
      summary: Limit the memory that a worker grants, until it restarts. The pool size or more removes the limit.
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/MemoryBudget", required: [bytes] }
      responses:
        "200":
          description: Success.
        default: { $ref: "#/components/responses/Error" }
  /api/v1/runs:
    get:
      summary: List the newest runs, preceded by older ones that are unfinished. Queries are omitted.
      parameters:
        - { name: limit, in: query, schema: { type: integer, default: 50, maximum: 1000 } }
        - { name: before_millis, in: query, schema: { type: integer, format: int64 } }
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { type: array, items: { $ref: "#/components/schemas/RunSummary" } }
        default: { $ref: "#/components/responses/Error" }
    post:
      parameters: [{ $ref: "#/components/parameters/CallId" }]
      summary: Submit jobs. The id is an idempotency key. With retry_failed, a finished run with that id runs the jobs again that it has not committed.
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/RunRequest", required: [id, jobs] }
      responses:
        "200":
          description: Success.
        default: { $ref: "#/components/responses/Error" }
  /api/v1/uploads:
    post:
      summary: Store about 2 MB of the job files of a large run, for two hours. The run names the result in upload_ids.
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/JobUpload", required: [jobs] }
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/JobUpload.Receipt" }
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
    delete:
      parameters: [{ $ref: "#/components/parameters/CallId" }]
      summary: Cancel the unfinished jobs of a run, or of the script whose request had this id.
      responses:
        "200":
          description: Success.
        default: { $ref: "#/components/responses/Error" }
  /api/v1/run-analyses/{id}:
    parameters:
      - { name: id, in: path, required: true, schema: { type: string } }
    get:
      summary: Get a run's critical path and its changes since the previous similar run.
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/RunAnalysis" }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/queues:
    get:
      summary: List the queues that have unfinished jobs, a cap or a weight other than 1.
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { type: array, items: { $ref: "#/components/schemas/QueueStatus" } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/queues/{name}:
    parameters:
      - { name: name, in: path, required: true, schema: { type: string } }
    put:
      parameters: [{ $ref: "#/components/parameters/CallId" }]
      summary: Set a queue's weight, from 1 to 1000.
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/QueueStatus.Weight" }
      responses:
        "200":
          description: Success.
        default: { $ref: "#/components/responses/Error" }
  /api/v1/queue-caps/{name}:
    parameters:
      - { name: name, in: path, required: true, schema: { type: string } }
    put:
      parameters: [{ $ref: "#/components/parameters/CallId" }]
      summary: Set the most cores that a queue's jobs use at once. 0 removes the cap.
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/QueueStatus.Cap" }
      responses:
        "200":
          description: Success.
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
      parameters: [{ $ref: "#/components/parameters/CallId" }]
      summary: Cancel a job.
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/JobStatus" }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/jobs/{id}/resume:
    parameters:
      - { name: id, in: path, required: true, schema: { type: string } }
    post:
      parameters: [{ $ref: "#/components/parameters/CallId" }]
      summary: Let a job that is held after a restore run.
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/JobStatus" }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/queries:
    post:
      parameters: [{ $ref: "#/components/parameters/CallId" }]
      summary: Run statements in order, and stream the result of the last.
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/QueryRequest", required: [id, sql] }
      responses:
        "200":
          description: JSON Lines. The first line is an array of ColumnInfo; each further line is a row as an array. A failure while streaming drops the connection before the last chunk.
        default: { $ref: "#/components/responses/Error" }
  /api/v1/sessions:
    post:
      summary: Get the SET, USE and temporary view statements of a script, with which a later script continues its session.
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/QueryRequest", required: [id, sql] }
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/SessionState" }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/checks:
    post:
      summary: Bind scripts against the catalogs in the order of a run, and report which would run. Nothing runs or changes.
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/CheckRequest", required: [jobs] }
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/CheckReport" }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/users:
    get:
      summary: List the users.
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { type: array, items: { $ref: "#/components/schemas/UserInfo" } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/users/{name}:
    parameters:
      - { name: name, in: path, required: true, schema: { type: string } }
    put:
      parameters: [{ $ref: "#/components/parameters/CallId" }]
      summary: Create a user without a token.
      responses:
        "200":
          description: Success.
        default: { $ref: "#/components/responses/Error" }
    delete:
      parameters: [{ $ref: "#/components/parameters/CallId" }]
      summary: Remove a user with its tokens and grants, and cancel its unfinished jobs.
      responses:
        "200":
          description: Success.
        default: { $ref: "#/components/responses/Error" }
  /api/v1/users/{name}/tokens:
    parameters:
      - { name: name, in: path, required: true, schema: { type: string } }
    post:
      summary: Create a token. No later response has its text.
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/UserInfo.NewToken" }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/tokens/{id}:
    parameters:
      - { name: id, in: path, required: true, schema: { type: string } }
    delete:
      parameters: [{ $ref: "#/components/parameters/CallId" }]
      summary: Revoke a token.
      responses:
        "200":
          description: Success.
        default: { $ref: "#/components/responses/Error" }
  /api/v1/tables:
    get:
      summary: List tables and views. The reply is streamed.
      parameters:
        - name: pattern
          in: query
          description: A LIKE pattern for the name with its database, which ignores case.
          schema: { type: string, default: "%" }
        - name: columns
          in: query
          description: If false, each table's columns are an empty list.
          schema: { type: boolean, default: true }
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
      parameters: [{ $ref: "#/components/parameters/CallId" }]
      summary: Attach files as a table.
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/TableSource", required: [id, name, path] }
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/TableInfo" }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/imports:
    post:
      parameters: [{ $ref: "#/components/parameters/CallId" }]
      summary: Copy files into the replicated store.
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/TableSource", required: [id, name, path] }
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/TableInfo" }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/exports:
    post:
      parameters: [{ $ref: "#/components/parameters/CallId" }]
      summary: Write a table as Parquet files.
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/ExportRequest", required: [name, directory] }
      responses:
        "200":
          description: Success.
        default: { $ref: "#/components/responses/Error" }
  /api/v1/backup-operations:
    post:
      summary: Start a backup, an expiry of backups or a restore. It continues without the client.
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/BackupRequest", required: [id, kind, location] }
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/BackupOperation" }
        default: { $ref: "#/components/responses/Error" }
    get:
      summary: List the 32 most recent backup operations, newest first.
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { type: array, items: { $ref: "#/components/schemas/BackupOperation" } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/backup-operations/{id}:
    parameters: [{ name: id, in: path, required: true, schema: { type: string } }]
    get:
      summary: Get the status of a backup operation.
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/BackupOperation" }
        default: { $ref: "#/components/responses/Error" }
    delete:
      summary: Cancel a backup operation unless it has ended.
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/BackupOperation" }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/backups:
    get:
      summary: List the complete backups at a location, oldest first.
      parameters: [{ name: location, in: query, required: true, schema: { type: string } }]
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: { type: array, items: { $ref: "#/components/schemas/BackupInfo" } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/restore-confirmation:
    put:
      summary: Declare that the original of this restored cluster will never run again.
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
  parameters:
    CallId:
      name: X-Willow-Call-Id
      in: header
      description: A value that is new for each call, such as a UUID, and the same when the call is repeated. Once one copy of the call is answered, no other takes effect. Without it, close a request's connection before repeating it.
      schema: { type: string }
  securitySchemes:
    token: { type: http, scheme: bearer }
  responses:
    Error:
      description: A failure with its cause.
      content:
        application/json:
          schema: { $ref: "#/components/schemas/ApiException.Body" }
  # The server appends the schemas, which it derives from the records of io.willow.api.
