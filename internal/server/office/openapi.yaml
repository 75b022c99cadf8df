openapi: 3.0.3
info:
  title: grouplog office interface
  version: "1"
  description: >
    JSON for back-office systems, on the tablets' port. A table is one region and type. Every read holds all writes
    acknowledged before it began, and shows only the tables that the token may read. Percent-encode names in paths.
security:
  - token: []
paths:
  /v1/uploads:
    post:
      operationId: upload
      summary: Apply edits to one region, in order and in one commit
      description: An edit that is rejected or meets a conflict has an outcome in the receipt. The others still apply, unless the upload is atomic.
      parameters: [$ref: "#/components/parameters/key", $ref: "#/components/parameters/staged"]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Upload"}}}
      responses: &receipt
        "200":
          description: Saved.
          content: {application/json: {schema: {$ref: "#/components/schemas/Receipt"}}}
        default: &refusal {$ref: "#/components/responses/Refusal"}
  /v1/tables:
    get:
      operationId: listTables
      summary: List the tables that have ever been written
      parameters:
        - $ref: "#/components/parameters/regionFilter"
        - $ref: "#/components/parameters/typeFilter"
        - {name: access, in: query, description: What the token must be allowed to do with a table., schema: {type: string, enum: [read, write], default: read}}
      responses:
        "200":
          description: In order of region and type.
          content: {application/json: {schema: {$ref: "#/components/schemas/Tables"}}}
        default: *refusal
  /v1/find:
    post:
      operationId: findIDs
      summary: Find which regions have some ids of a type
      description: >
        It takes up to 50,000 ids, and looks only in the tables that the token may read. `anywhere` reads every table of the type.
        It gives at least two of an id's records if there are several, some regions where it was deleted, and none that it has moved out of.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Search"}}}
      responses:
        "200":
          description: In no order.
          content: {application/json: {schema: {$ref: "#/components/schemas/Finds"}}}
        default: *refusal
  /v1/tables/{region}/{type}/groups:
    parameters: &table [$ref: "#/components/parameters/region", $ref: "#/components/parameters/type"]
    get:
      operationId: listGroups
      summary: List a table's live groups
      responses:
        "200":
          description: In key order.
          content: {application/json: {schema: {$ref: "#/components/schemas/Groups"}}}
        default: *refusal
  /v1/tables/{region}/{type}/groups/{group}:
    parameters: *table
    get:
      operationId: readGroup
      summary: Bring a copy of a group to its newest version
      description: >
        The reply has the log after `from`. It has a snapshot instead if `from` is left out, or that log is gone or over 16 MiB.
        A group with `children` has ended: read each child's snapshot. An ended group has no snapshot, and answers cursor_expired in its place.
      parameters:
        - {name: group, in: path, required: true, schema: {type: integer}}
        - {name: from, in: query, description: The version that the copy has., schema: {type: integer, minimum: 0}}
        - {name: epoch, in: query, description: The epoch that `from` belongs to., schema: {type: integer, minimum: 1}}
      responses:
        "200":
          description: The whole group, at one version.
          content: {application/json: {schema: {$ref: "#/components/schemas/Catchup"}}}
        default: *refusal
  /v1/tables/{region}/{type}/records:
    parameters: *table
    get:
      operationId: listRecords
      summary: List records in order of place and id
      description: Each page is as of one position. A record that changes its place between two pages may be missed or repeated.
      parameters:
        - {name: place, in: query, description: Only places that start with this., schema: {type: string}}
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: One page.
          content: {application/json: {schema: {$ref: "#/components/schemas/Records"}}}
        default: *refusal
  /v1/tables/{region}/{type}/records/{id}:
    parameters: &record
      - $ref: "#/components/parameters/region"
      - $ref: "#/components/parameters/type"
      - {name: id, in: path, required: true, schema: {type: string}}
    get:
      operationId: getRecord
      summary: Get a record
      responses:
        "200":
          description: The record.
          headers: {ETag: {description: Its hash., required: true, schema: {type: string}}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Record"}}}
        default: *refusal
    put:
      operationId: putRecord
      summary: Create or replace a record
      parameters: &writing
        - &key {$ref: "#/components/parameters/key"}
        - &ifMatch {name: If-Match, in: header, description: The hash that the record must have., schema: {type: string}}
        - &ifNoneMatch {name: If-None-Match, in: header, description: Only if there is no record., schema: {type: string, enum: ["*"]}}
        - $ref: "#/components/parameters/staged"
      requestBody: &change
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Change"}}}
      responses: *receipt
    patch:
      operationId: patchRecord
      summary: Set or remove fields, or change the place
      description: A patch of a record that does not exist is answered with not_found, and is kept as a conflict.
      parameters: *writing
      requestBody: *change
      responses: *receipt
    delete:
      operationId: deleteRecord
      summary: Delete a record, if there is one
      parameters: [*key, *ifMatch, *ifNoneMatch]
      responses: *receipt
  /v1/tables/{region}/{type}/records/{id}/move:
    parameters: *record
    post:
      operationId: moveRecord
      summary: Move a record to another region
      description: >
        The record ends in exactly one region. The token must be able to read and write it here, and write it there.
        If the target refuses it, for example with id_taken, it stays where it is.
      parameters: *writing
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Move"}}}
      responses: *receipt
  /v1/tables/{region}/{type}/records/{id}/files/{hash}:
    parameters:
      - $ref: "#/components/parameters/region"
      - $ref: "#/components/parameters/type"
      - {name: id, in: path, required: true, schema: {type: string}}
      - &hash {name: hash, in: path, required: true, description: The file's SHA-256., schema: {type: string, pattern: "^[0-9a-f]{64}$"}}
    get:
      operationId: getFile
      summary: Download a file that the record, or one of its unresolved conflicts, names
      description: 'A reference is a JSON object with the member "$file": HASH, anywhere in a field.'
      parameters:
        - {name: Range, in: header, schema: {type: string}}
        - {name: recheck, in: query, allowEmptyValue: true, description: Replace any damaged copy first., schema: {type: string}}
      responses:
        "200": {description: The file., content: &bytes {application/octet-stream: {schema: {type: string, format: binary}}}}
        "206": {description: The range., content: *bytes}
        default: *refusal
  /v1/files/{hash}:
    get:
      operationId: getFileByHash
      summary: Download a file through any record that names it and that the token may read
      description: A token that reads */* so gets the file of a row that PostgreSQL no longer publishes.
      parameters:
        - *hash
        - {name: Range, in: header, schema: {type: string}}
      responses:
        "200": {description: The file., content: *bytes}
        "206": {description: The range., content: *bytes}
        default: *refusal
    put:
      operationId: putFile
      summary: Upload a file of up to 1 GiB, or a part of it
      description: An empty body with `size` asks where to resume. Any node can answer.
      parameters:
        - *hash
        - {name: size, in: query, description: Of the whole file. The default is where this part ends., schema: {type: integer, minimum: 0}}
        - {name: offset, in: query, description: Where this part starts., schema: {type: integer, minimum: 0, default: 0}}
        - {name: staged, in: query, description: "The bytes are the body of a later request, and no file. They are whole once `offset` is `size`.", schema: {type: string}}
      requestBody: {content: *bytes}
      responses:
        "200":
          description: The file is stored.
          content: &progress
            application/json:
              schema: {type: object, required: [offset, stored], properties: {offset: {type: integer}, stored: {type: boolean}}}
        "202": {description: More is needed from `offset` on., content: *progress}
        default: *refusal
  /v1/feed:
    get:
      operationId: readFeed
      summary: Read the changes after a cursor
      description: >
        Each region's changes come in the order of their commits. A page holds whole calls, so it may pass `limit`.
        If changes that it would show have been trimmed, the answer is cursor_expired.
      parameters:
        - name: cursor
          in: query
          description: From an earlier page with the same region and type, or `now` or `oldest`. The default is the consumer's, or the cluster's first write.
          schema: {type: string}
        - {name: consumer, in: query, description: Use this consumer's filter and cursor. Reading does not commit., schema: {type: string}}
        - $ref: "#/components/parameters/regionFilter"
        - $ref: "#/components/parameters/typeFilter"
        - $ref: "#/components/parameters/limit"
        - {name: Prefer, in: header, description: 'With `moves`, a page may leave out all but the deletes that end moves, and waits for the moves that have begun. A second header, `skip=N`, gives the last page''s `shards_read`.', schema: {type: string}}
        - {name: wait, in: query, description: Seconds to wait for a change., schema: {type: integer, minimum: 0, maximum: 60}}
        - {name: force, in: query, description: Give 1 to read on with a token that has gained a table since the cursor was made. It is otherwise impossible., schema: {type: integer, enum: [0, 1]}}
      responses:
        "200":
          description: One page.
          content: {application/json: {schema: {$ref: "#/components/schemas/Feed"}}}
        default: *refusal
  /v1/consumers:
    get:
      operationId: listConsumers
      summary: List the consumers that the token may use
      responses:
        "200":
          description: In order of name.
          content: {application/json: {schema: {$ref: "#/components/schemas/Consumers"}}}
        default: *refusal
  /v1/consumers/{name}:
    parameters: &name [{name: name, in: path, required: true, schema: {type: string}}]
    put:
      operationId: putConsumer
      summary: Add a consumer, or change what is given
      description: >-
        The token must be able to read `*/*`.
        Once a consumer's device may read a table that it could not before, its feed is `impossible` until this gives a `cursor` or its `device`.
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/ConsumerSetup"}}}
      responses: &consumer
        "200":
          description: The consumer as it now is.
          content: {application/json: {schema: {$ref: "#/components/schemas/Consumer"}}}
        default: *refusal
    delete:
      operationId: deleteConsumer
      summary: Remove a consumer, if there is one
      description: The token must be able to read `*/*`.
      responses:
        "200":
          description: Removed.
          content: {application/json: {schema: {type: object}}}
        default: *refusal
  /v1/consumers/{name}/commit:
    parameters: *name
    post:
      operationId: commitConsumer
      summary: Record that the changes up to a cursor have been dealt with
      description: It never moves the consumer back.
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, additionalProperties: false, required: [cursor], properties: {cursor: {type: string}}}
      responses: *consumer
  /v1/connector:
    post:
      operationId: connectorHeartbeat
      summary: The heartbeat of `grouplog postgres`, which no other token may send
      requestBody: {required: true, content: {application/json: {schema: {type: object}}}}
      responses:
        "200":
          description: The cluster's epoch, and the shards that are unavailable.
          content: {application/json: {schema: {type: object}}}
        default: *refusal
  /v1/conflicts:
    get:
      operationId: listConflicts
      summary: List unresolved conflicts
      parameters:
        - $ref: "#/components/parameters/regionFilter"
        - $ref: "#/components/parameters/typeFilter"
        - &conflictRecord {name: record, in: query, description: Only those of records with this id., schema: {type: string}}
        - &conflictWriter {name: writer, in: query, description: Only those that an edit by this device or user met or that may have replaced a value of theirs. Letter case is ignored., schema: {type: string}}
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: One page. Each region's are oldest first.
          content: {application/json: {schema: {$ref: "#/components/schemas/Conflicts"}}}
        default: *refusal
  /v1/conflicts/count:
    get:
      operationId: countConflicts
      summary: Count unresolved conflicts
      parameters:
        - $ref: "#/components/parameters/regionFilter"
        - $ref: "#/components/parameters/typeFilter"
        - *conflictRecord
        - *conflictWriter
      responses:
        "200":
          description: How many the list has in all its pages.
          content: {application/json: {schema: {$ref: "#/components/schemas/ConflictCount"}}}
        default: *refusal
  /v1/conflicts/{region}/{id}:
    get:
      operationId: getConflict
      summary: Get a conflict, the record as it is now, and who wrote each side
      parameters: &conflict
        - $ref: "#/components/parameters/region"
        - {name: id, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: Both sides.
          content: {application/json: {schema: {$ref: "#/components/schemas/Sides"}}}
        default: *refusal
  /v1/conflicts/{region}/{id}/resolve:
    post:
      operationId: resolveConflict
      summary: Edit the record and drop the conflict, both or neither
      description: The token must be able to read and write the table, and to edit a record that has moved, also the one that it is in. A second resolution gets not_found, and changes nothing.
      parameters:
        - $ref: "#/components/parameters/region"
        - {name: id, in: path, required: true, schema: {type: string}}
        - $ref: "#/components/parameters/staged"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Resolution"}}}
      responses: *receipt
  /v1/refused:
    get:
      operationId: listRefused
      summary: List the calls that were refused or handed in, and await review
      description: A call is shown only if the token may read every type that it edits.
      parameters:
        - $ref: "#/components/parameters/regionFilter"
        - $ref: "#/components/parameters/typeFilter"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: One page. Each region's are oldest first.
          content: {application/json: {schema: {$ref: "#/components/schemas/RefusedList"}}}
        default: *refusal
  /v1/refused/{region}/{id}:
    delete:
      operationId: dismissRefused
      summary: Take a refused call off the list
      parameters: *conflict
      responses: *receipt
  /v1/refused/{region}/{id}/apply:
    post:
      operationId: applyRefused
      summary: Make a refused call again under this token, wherever its records are now, and take it off the list
      description: >-
        Rules and the call's own conditions apply. If it fails, it stays listed. A second request gets not_found, and changes nothing.
        Edits to several regions all apply, or none does, though readers can see them commit one region at a time.
      parameters:
        - $ref: "#/components/parameters/region"
        - {name: id, in: path, required: true, schema: {type: string}}
        - {name: force, in: query, description: Give 1 to apply a call that may_have_applied. It is otherwise impossible., schema: {type: integer, enum: [0, 1]}}
      responses: *receipt
  /v1/requests/{region}/{id}/retry:
    post:
      operationId: retryRequest
      summary: Run a request again that PostgreSQL has refused, under its author's name
      description: >-
        The table grouplog.request has each request's region and id. The token must read and write */_request.
        The request counts once, however often the office or its tablet makes it again. The reply waits up to 5 s for the verdict.
      parameters:
        - $ref: "#/components/parameters/region"
        - {name: id, in: path, required: true, schema: {type: string}}
        - {name: force, in: query, description: Give 1 to run one that was refused as outcome_unknown or forbidden., schema: {type: integer, enum: [0, 1]}}
      responses:
        "200":
          description: It is saved, and this is what PostgreSQL has made of it so far.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [id, state]
                properties:
                  id: {type: string, description: Under which it has run.}
                  state: {type: string, enum: [applied, refused, waiting]}
                  code: {type: string, description: Of a refusal.}
                  message: {type: string}
        default: *refusal

components:
  securitySchemes:
    token: {type: http, scheme: bearer, bearerFormat: JWT}
  parameters:
    region: {name: region, in: path, required: true, schema: {type: string}}
    type: {name: type, in: path, required: true, schema: {type: string}}
    regionFilter: {name: region, in: query, schema: {type: string}}
    typeFilter: {name: type, in: query, schema: {type: string}}
    after: {name: after, in: query, description: The previous page's `next`., schema: {type: string}}
    limit:
      name: limit
      in: query
      description: A page also ends at about 4 MiB.
      schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}
    staged:
      name: staged
      in: query
      description: >
        `SHA256.SIZE` of a body that was sent ahead to `/v1/files/SHA256?staged`, where it resumes after a drop.
        The request's own body is then empty. If the cluster no longer has it, the answer is unavailable.
      schema: {type: string}
    key:
      name: Idempotency-Key
      in: header
      description: The same request with the same key, device and region gets the first receipt again, for at least 7 days.
      schema: {type: string, maxLength: 255}
  responses:
    Refusal:
      description: >
        400 malformed, invalid_edit. 401 unauthorized, token_expired, revoked. 403 forbidden. 404 not_found.
        409 sequence_reused, below_mark, cursor_ahead, epoch_changed, wrong_kind, impossible, id_taken, rule. 410 cursor_expired.
        412 precondition_failed. 413 too_large. 503 overloaded, unavailable: try again on any node; a write may have been applied.
      content: {application/json: {schema: {$ref: "#/components/schemas/Refusal"}}}
  schemas:
    Refusal:
      type: object
      additionalProperties: false
      required: [code, message]
      properties:
        code:
          type: string
          enum: [not_uploaded, wrong_hash,
            malformed, invalid_edit, unauthorized, token_expired, revoked, forbidden, not_found, sequence_reused, below_mark,
            cursor_ahead, epoch_changed, wrong_kind, impossible, cursor_expired, precondition_failed, too_large, overloaded, unavailable,
            id_taken, rule, aborted]
        message: {type: string}
        retry_after_ms: {type: integer}
        epoch: {type: integer}
    Hash: {type: string, pattern: "^[0-9a-fA-F]{1,16}$"}
    Content:
      type: object
      additionalProperties: false
      properties: &content
        fields: &fields {type: object, description: Fields that hold JSON. Numbers keep their digits., additionalProperties: true}
        bytes: &bytes {type: object, description: Fields that hold raw bytes., additionalProperties: {type: string, format: byte}}
        absent: {type: array, description: Fields that a patch removes or that do not exist., items: {type: string}}
    Change:
      type: object
      additionalProperties: false
      properties: &changeProperties
        <<: *content
        place: {type: string, description: If left out a record stays where it is.}
        seen:
          description: The values that the writer of a patch saw. A field that has changed since makes a conflict. Other edits refuse it.
          allOf: [$ref: "#/components/schemas/Content"]
        require:
          description: Values that the record must hold. The token must be able to read the table.
          allOf: [$ref: "#/components/schemas/Content"]
        require_hash:
          description: The hash that the record must have; 0 requires that there is none.
          allOf: [$ref: "#/components/schemas/Hash"]
        moved_to: {type: string, description: The target region of a move.}
    Move:
      type: object
      additionalProperties: false
      required: [to]
      properties:
        to: {type: string}
        place: {type: string, description: If left out the record keeps its place.}
        require: {$ref: "#/components/schemas/Content"}
        require_hash: {$ref: "#/components/schemas/Hash"}
    Edit:
      type: object
      additionalProperties: false
      required: [op, type, id]
      properties:
        <<: *changeProperties
        op: &op {type: string, enum: [put, patch, delete, add, append, move]}
        type: {type: string}
        id: {type: string}
    Upload:
      type: object
      additionalProperties: false
      required: [region]
      properties:
        region: {type: string}
        sequence: {type: integer, minimum: 0, description: The same device and writer and region and number apply once. Without a number a retry applies again.}
        writer: {type: integer, minimum: 0, description: Tells apart the workers that share a device name.}
        stored_through: {type: integer, minimum: 0, description: Receipts up to this number have arrived and may be dropped.}
        atomic: {type: boolean, description: All edits apply or none does. After a failure the other edits are rejected as aborted.}
        edits: {type: array, maxItems: 50000, items: {$ref: "#/components/schemas/Edit"}}
    Receipt:
      type: object
      additionalProperties: false
      required: [position, changed, outcomes]
      properties:
        position: &position {type: integer, description: In the region's history. It grows with every commit.}
        region: {type: string, description: Set if a resolution or a review has followed a record that has moved. The position then counts in this region.}
        target_position: {type: integer, description: After a move the position in the target region's history.}
        changed: {type: integer, description: Records changed. A token that may not read them is told how many edits were accepted.}
        outcomes:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [edit]
            properties:
              edit: {type: integer, description: Index in the upload.}
              rejection: {$ref: "#/components/schemas/Refusal"}
              conflict: {$ref: "#/components/schemas/Conflict"}
    Tables:
      type: object
      additionalProperties: false
      required: [tables]
      properties:
        tables:
          type: array
          items: {type: object, additionalProperties: false, required: [region, type], properties: {region: {type: string}, type: {type: string}}}
    Search:
      type: object
      additionalProperties: false
      required: [type]
      properties:
        type: {type: string}
        in:
          type: array
          items: {type: object, additionalProperties: false, required: [region, ids], properties: {region: {type: string}, ids: {type: array, items: {type: string}}}}
        anywhere: {type: array, items: {type: string}}
    Finds:
      type: object
      additionalProperties: false
      required: [found]
      properties:
        found:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [region, id, state]
            properties:
              region: {type: string}
              id: {type: string}
              state: {type: string, enum: [present, moved, deleted]}
              moved_to: {type: string, description: Of a record that has moved.}
              moving: {type: boolean, description: 'With `anywhere`: the record has left this region during the search, so another find of its id may be the same record.'}
              imported: {type: string, enum: [here, agreed, elsewhere], description: 'With `anywhere`: an import put the record here, its last row only found it here, or that row named another region.'}
    Record:
      type: object
      additionalProperties: false
      required: [id, place, hash, fields]
      properties:
        id: {type: string}
        place: {type: string}
        hash: {$ref: "#/components/schemas/Hash"}
        fields: *fields
        bytes: *bytes
        spelled: {type: object, additionalProperties: {type: string}, description: 'If one record is read with `Prefer: spelling`: in base64, the stored text of the values that have lost white space in `fields`.'}
    Records:
      type: object
      additionalProperties: false
      required: [position, records]
      properties:
        position: *position
        records: {type: array, items: {$ref: "#/components/schemas/Record"}}
        next: &next {type: string, description: Absent from the last page.}
    Group:
      type: object
      additionalProperties: false
      required: [group, low, high, version, digest, count]
      properties: &group
        group: {type: integer}
        low: {type: string, description: The least key. A key is the place and a zero byte and the id.}
        high: {type: string, description: The first key above the group. Empty if there is none.}
        version: {type: integer}
        digest:
          description: The sum of the records' hashes modulo 2^64.
          allOf: [$ref: "#/components/schemas/Hash"]
        count: {type: integer}
        children: {type: array, items: {type: integer}}
    Groups:
      type: object
      additionalProperties: false
      required: [epoch, position, groups]
      properties: {epoch: {type: integer}, position: *position, groups: {type: array, items: {$ref: "#/components/schemas/Group"}}}
    Update:
      type: object
      additionalProperties: false
      required: [op, id]
      properties: &update
        <<: *content
        op: {type: string, enum: [put, patch, delete], description: The effect. It need not be the operation that the writer used.}
        id: {type: string}
        place: {type: string, description: Of a put.}
        appended: {type: object, description: Of a patch. By field the items added to the end of its list., additionalProperties: {type: array, items: {}}}
    Catchup:
      type: object
      additionalProperties: false
      required: [epoch, position, group, low, high, version, digest, count]
      properties:
        <<: *group
        epoch: {type: integer}
        position: *position
        snapshot: {type: array, items: {$ref: "#/components/schemas/Record"}}
        log:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [version, updates]
            properties: {version: {type: integer}, updates: {type: array, items: {$ref: "#/components/schemas/Update"}}}
    FeedChange:
      type: object
      additionalProperties: false
      required: [region, type, op, id, writer, author, time, position, revision]
      properties:
        <<: *update
        region: {type: string}
        type: {type: string}
        writer: &writer {type: string, description: The device named by the writer's token.}
        author: &author {type: string, description: The user named by that token.}
        time: &time {type: string, format: date-time}
        made: {type: string, format: date-time, description: When the tablet's user saved it by the tablet's clock.}
        position: *position
        revision: {type: integer, format: int64, description: Rises with every change of the record and across its moves. A new record starts above every delete of its id that had been acknowledged or seen in any region.}
        moved_to: {type: string, description: Of a delete that is the start of a move.}
        appended_at:
          description: By field, the index of the first item of `appended`. Left out for changes that release 0.3.0 or earlier committed.
          type: object
          additionalProperties: {type: integer}
        moved_from: {type: string, description: Of a put that is the end of one.}
        previous:
          description: Only for types that keep previous values. The fields that changed as they were, or all of a deleted record.
          type: object
          additionalProperties: false
          required: [exists]
          properties:
            <<: *content
            exists: {type: boolean}
            place: {type: string, description: If it changed.}
    Feed:
      type: object
      additionalProperties: false
      required: [changes, cursor, more]
      properties:
        changes: {type: array, items: {$ref: "#/components/schemas/FeedChange"}}
        cursor: {type: string}
        more: {type: boolean, description: If false every change acknowledged before the request has been given.}
        shards_read: {type: integer, description: 'With `Prefer: moves`: the shards that need not be read again before `more` is false.'}
    ConsumerSetup:
      type: object
      additionalProperties: false
      properties: &setup
        region: {type: string}
        type: {type: string}
        device: {type: string, description: Whose tokens may read and commit it. The default is the caller's.}
        hold_seconds: {type: integer, minimum: 0, maximum: 2592000, description: How much longer than usual changes are kept for it. The default is 7 days.}
        cursor: {type: string, description: A cursor or `now` or `oldest`. The default is `now`.}
    Consumer:
      type: object
      additionalProperties: false
      required: [name, device, hold_seconds, cursor, committed]
      properties:
        <<: *setup
        name: {type: string}
        committed: *time
        state:
          type: string
          enum: [current, behind, expired, unused]
          description: Only in a list. It goes by the changes that its device may read, so until that has used it, another's list says unused in place of behind or expired.
    Consumers:
      type: object
      additionalProperties: false
      required: [consumers]
      properties: {consumers: {type: array, items: {$ref: "#/components/schemas/Consumer"}}}
    Conflict:
      type: object
      additionalProperties: false
      required: [id, region, type, record, code, op, writer, time, lost]
      properties: &conflictProperties
        id: {type: string}
        region: {type: string}
        type: {type: string}
        record: {type: string}
        code: {type: string, enum: [overwrote, kept_server, removed, deleted, moved, changed, erased]}
        op: *op
        writer: {type: string, description: The device whose edit met the conflict. After overwrote that edit won.}
        loser_unknown: {type: boolean, description: A search by writer includes this conflict because the log no longer tells whose values lost.}
        author: *author
        time: *time
        lost: {$ref: "#/components/schemas/Content"}
        lost_place: {type: string}
        moved_to: {type: string}
    Sides:
      type: object
      additionalProperties: false
      required: [id, region, type, record, code, op, writer, time, lost, lost_writers, current_writers]
      properties:
        <<: *conflictProperties
        current: {$ref: "#/components/schemas/Record"}
        current_region: {type: string, description: Where the record has moved. `current` is then given if the token may read it there.}
        lost_writers: &writers
          description: >
            By field. The empty name stands for the place, or for the whole record if the conflict names no field.
            A writer is left out if the log no longer tells who it was.
          type: object
          additionalProperties: {type: object, additionalProperties: false, properties: {writer: *writer, author: *author, time: *time}}
        current_writers: *writers
    Conflicts:
      type: object
      additionalProperties: false
      required: [conflicts]
      properties: {conflicts: {type: array, items: {$ref: "#/components/schemas/Conflict"}}, next: *next}
    ConflictCount:
      type: object
      additionalProperties: false
      required: [count]
      properties: {count: {type: integer}}
    RefusedList:
      type: object
      additionalProperties: false
      required: [refused]
      properties: {refused: {type: array, items: {$ref: "#/components/schemas/Refused"}}, next: *next}
    Refused:
      type: object
      additionalProperties: false
      required: [id, region, reason, writer, author, time, edits]
      properties:
        id: {type: string, description: Within its region.}
        region: {type: string}
        reason:
          type: object
          additionalProperties: false
          required: [code, message]
          properties: {code: {type: string, enum: [rule, forbidden, moved, aborted, device_erased, outcome_unknown, left_out]}, message: {type: string}}
        writer: {type: string, description: The device.}
        author: {type: string, description: "With sender, only what the tablet says: a lasting id, or empty if it does not know."}
        sender: {type: string, description: "The user whose token handed in another's call, before an erase."}
        time: {type: string, format: date-time}
        made: {type: string, format: date-time, description: By the tablet's clock.}
        edits: {type: array, items: {$ref: "#/components/schemas/Edit"}}
        left_out: {type: integer, description: With the reason left_out and no edits. How many calls the list had no room for.}
        may_have_applied: {type: boolean, description: "Its records may hold it already, as when another copy of its tablet's store has synced."}
    Resolution:
      type: object
      description: Either `keep` or the content to patch the record with.
      additionalProperties: false
      properties:
        <<: *content
        keep: {type: string, enum: [current, lost]}
        require_hash:
          description: The hash of the record as it was shown, or 0 if there was none.
          allOf: [$ref: "#/components/schemas/Hash"]
