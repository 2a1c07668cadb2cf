from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

ABORTED: Outcome
ABORT_REASON_UNSPECIFIED: AbortReason
ABOVE_MAX: RejectReason
BELOW_MIN: RejectReason
CAUSE_CANCELLED: Cause
CAUSE_DEPENDENCY_LOST: Cause
CAUSE_DEPENDENCY_TIMEOUT: Cause
CAUSE_DISK_FULL: Cause
CAUSE_LEADER_CHANGED: Cause
CAUSE_LOCK_CONFLICT: Cause
CAUSE_LOCK_TIMEOUT: Cause
CAUSE_LOG_SYNC_DELAY: Cause
CAUSE_NODE_STOPPING: Cause
CAUSE_NO_LEADER: Cause
CAUSE_NO_REPLICA: Cause
CAUSE_READ_TIMEOUT: Cause
CAUSE_REQUEST_MEMORY: Cause
CAUSE_RESULT_MEMORY: Cause
CAUSE_SEND_TIMEOUT: Cause
CAUSE_SHARD_BACKLOG: Cause
CAUSE_SNAPSHOT_EXPIRED: Cause
CAUSE_SNAPSHOT_MEMORY: Cause
CAUSE_STORE_BACKLOG: Cause
CAUSE_TIME_UNKNOWN: Cause
CAUSE_TOKEN_TIMEOUT: Cause
CAUSE_TOO_STALE: Cause
CAUSE_UNSPECIFIED: Cause
CAUSE_VOTE_TIMEOUT: Cause
CAUSE_WORKER_QUEUE: Cause
CAUSE_WRITE_MEMORY: Cause
CHECK_FAILED: RejectReason
COMMITTED: Outcome
CONFLICT: AbortReason
DENIED: Outcome
DESCRIPTOR: _descriptor.FileDescriptor
DIVISION_BY_ZERO: RejectReason
EXPIRED: Outcome
ID_CONFLICT: Outcome
ID_SCOPE_GLOBAL: IdScope
ID_SCOPE_PARTITION: IdScope
INTEGER_OVERFLOW: RejectReason
INVALID: Outcome
MISSING_KEY: RejectReason
NOT_FOUND: Outcome
OUTCOME_UNSPECIFIED: Outcome
OVERLOADED: AbortReason
REJECTED: Outcome
REJECT_REASON_UNSPECIFIED: RejectReason
RESERVED_ITEM: RejectReason
RESULT_TOO_LARGE: RejectReason
ROLLED_BACK: AbortReason
SNAPSHOT: Outcome
UNAVAILABLE: AbortReason
UNKNOWN: Outcome
VALUE_TOO_LARGE: RejectReason
WRONG_TYPE: RejectReason

class Answer(_message.Message):
    __slots__ = ["abort_reason", "age", "cause", "duplicate", "error_message", "failed_operation", "id_partition", "outcome", "page", "provisional", "reject_reason", "results", "results_expired", "retry_after_ms", "stamp", "stored_answer", "tag", "token"]
    ABORT_REASON_FIELD_NUMBER: _ClassVar[int]
    AGE_FIELD_NUMBER: _ClassVar[int]
    CAUSE_FIELD_NUMBER: _ClassVar[int]
    DUPLICATE_FIELD_NUMBER: _ClassVar[int]
    ERROR_MESSAGE_FIELD_NUMBER: _ClassVar[int]
    FAILED_OPERATION_FIELD_NUMBER: _ClassVar[int]
    ID_PARTITION_FIELD_NUMBER: _ClassVar[int]
    OUTCOME_FIELD_NUMBER: _ClassVar[int]
    PAGE_FIELD_NUMBER: _ClassVar[int]
    PROVISIONAL_FIELD_NUMBER: _ClassVar[int]
    REJECT_REASON_FIELD_NUMBER: _ClassVar[int]
    RESULTS_EXPIRED_FIELD_NUMBER: _ClassVar[int]
    RESULTS_FIELD_NUMBER: _ClassVar[int]
    RETRY_AFTER_MS_FIELD_NUMBER: _ClassVar[int]
    STAMP_FIELD_NUMBER: _ClassVar[int]
    STORED_ANSWER_FIELD_NUMBER: _ClassVar[int]
    TAG_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    abort_reason: AbortReason
    age: int
    cause: Cause
    duplicate: bool
    error_message: str
    failed_operation: int
    id_partition: bytes
    outcome: Outcome
    page: Page
    provisional: bool
    reject_reason: RejectReason
    results: _containers.RepeatedCompositeFieldContainer[Result]
    results_expired: bool
    retry_after_ms: int
    stamp: bytes
    stored_answer: Answer
    tag: int
    token: bytes
    def __init__(self, tag: _Optional[int] = ..., outcome: _Optional[_Union[Outcome, str]] = ..., provisional: bool = ..., results: _Optional[_Iterable[_Union[Result, _Mapping]]] = ..., stamp: _Optional[bytes] = ..., duplicate: bool = ..., reject_reason: _Optional[_Union[RejectReason, str]] = ..., failed_operation: _Optional[int] = ..., abort_reason: _Optional[_Union[AbortReason, str]] = ..., age: _Optional[int] = ..., retry_after_ms: _Optional[int] = ..., error_message: _Optional[str] = ..., stored_answer: _Optional[_Union[Answer, _Mapping]] = ..., cause: _Optional[_Union[Cause, str]] = ..., token: _Optional[bytes] = ..., page: _Optional[_Union[Page, _Mapping]] = ..., id_partition: _Optional[bytes] = ..., results_expired: bool = ...) -> None: ...

class AnswerBatch(_message.Message):
    __slots__ = ["answers"]
    ANSWERS_FIELD_NUMBER: _ClassVar[int]
    answers: _containers.RepeatedCompositeFieldContainer[Answer]
    def __init__(self, answers: _Optional[_Iterable[_Union[Answer, _Mapping]]] = ...) -> None: ...

class ClusterDescription(_message.Message):
    __slots__ = ["api_version", "cluster_id", "incarnation", "node_name", "nodes", "routes", "shards", "sites", "version"]
    class Node(_message.Message):
        __slots__ = ["client_address", "name", "site"]
        CLIENT_ADDRESS_FIELD_NUMBER: _ClassVar[int]
        NAME_FIELD_NUMBER: _ClassVar[int]
        SITE_FIELD_NUMBER: _ClassVar[int]
        client_address: str
        name: str
        site: str
        def __init__(self, name: _Optional[str] = ..., site: _Optional[str] = ..., client_address: _Optional[str] = ...) -> None: ...
    class Route(_message.Message):
        __slots__ = ["prefix", "shards"]
        PREFIX_FIELD_NUMBER: _ClassVar[int]
        SHARDS_FIELD_NUMBER: _ClassVar[int]
        prefix: bytes
        shards: _containers.RepeatedScalarFieldContainer[int]
        def __init__(self, prefix: _Optional[bytes] = ..., shards: _Optional[_Iterable[int]] = ...) -> None: ...
    class Shard(_message.Message):
        __slots__ = ["replicas"]
        REPLICAS_FIELD_NUMBER: _ClassVar[int]
        replicas: _containers.RepeatedScalarFieldContainer[str]
        def __init__(self, replicas: _Optional[_Iterable[str]] = ...) -> None: ...
    API_VERSION_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    INCARNATION_FIELD_NUMBER: _ClassVar[int]
    NODES_FIELD_NUMBER: _ClassVar[int]
    NODE_NAME_FIELD_NUMBER: _ClassVar[int]
    ROUTES_FIELD_NUMBER: _ClassVar[int]
    SHARDS_FIELD_NUMBER: _ClassVar[int]
    SITES_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    api_version: int
    cluster_id: str
    incarnation: int
    node_name: str
    nodes: _containers.RepeatedCompositeFieldContainer[ClusterDescription.Node]
    routes: _containers.RepeatedCompositeFieldContainer[ClusterDescription.Route]
    shards: _containers.RepeatedCompositeFieldContainer[ClusterDescription.Shard]
    sites: _containers.RepeatedScalarFieldContainer[str]
    version: str
    def __init__(self, cluster_id: _Optional[str] = ..., node_name: _Optional[str] = ..., sites: _Optional[_Iterable[str]] = ..., nodes: _Optional[_Iterable[_Union[ClusterDescription.Node, _Mapping]]] = ..., shards: _Optional[_Iterable[_Union[ClusterDescription.Shard, _Mapping]]] = ..., version: _Optional[str] = ..., api_version: _Optional[int] = ..., routes: _Optional[_Iterable[_Union[ClusterDescription.Route, _Mapping]]] = ..., incarnation: _Optional[int] = ...) -> None: ...

class DescribeRequest(_message.Message):
    __slots__ = []
    def __init__(self) -> None: ...

class Entry(_message.Message):
    __slots__ = ["bytes_value", "integer_value", "item"]
    BYTES_VALUE_FIELD_NUMBER: _ClassVar[int]
    INTEGER_VALUE_FIELD_NUMBER: _ClassVar[int]
    ITEM_FIELD_NUMBER: _ClassVar[int]
    bytes_value: bytes
    integer_value: int
    item: bytes
    def __init__(self, item: _Optional[bytes] = ..., bytes_value: _Optional[bytes] = ..., integer_value: _Optional[int] = ...) -> None: ...

class ExecuteBatch(_message.Message):
    __slots__ = ["transactions"]
    TRANSACTIONS_FIELD_NUMBER: _ClassVar[int]
    transactions: _containers.RepeatedCompositeFieldContainer[Transaction]
    def __init__(self, transactions: _Optional[_Iterable[_Union[Transaction, _Mapping]]] = ...) -> None: ...

class Expression(_message.Message):
    __slots__ = ["add", "constant", "equal", "exists", "less", "less_or_equal", "max", "min", "multiply_divide", "not_equal", "now", "result_of", "select", "subtract"]
    ADD_FIELD_NUMBER: _ClassVar[int]
    CONSTANT_FIELD_NUMBER: _ClassVar[int]
    EQUAL_FIELD_NUMBER: _ClassVar[int]
    EXISTS_FIELD_NUMBER: _ClassVar[int]
    LESS_FIELD_NUMBER: _ClassVar[int]
    LESS_OR_EQUAL_FIELD_NUMBER: _ClassVar[int]
    MAX_FIELD_NUMBER: _ClassVar[int]
    MIN_FIELD_NUMBER: _ClassVar[int]
    MULTIPLY_DIVIDE_FIELD_NUMBER: _ClassVar[int]
    NOT_EQUAL_FIELD_NUMBER: _ClassVar[int]
    NOW_FIELD_NUMBER: _ClassVar[int]
    RESULT_OF_FIELD_NUMBER: _ClassVar[int]
    SELECT_FIELD_NUMBER: _ClassVar[int]
    SUBTRACT_FIELD_NUMBER: _ClassVar[int]
    add: _containers.RepeatedCompositeFieldContainer[Expression]
    constant: int
    equal: _containers.RepeatedCompositeFieldContainer[Expression]
    exists: int
    less: _containers.RepeatedCompositeFieldContainer[Expression]
    less_or_equal: _containers.RepeatedCompositeFieldContainer[Expression]
    max: _containers.RepeatedCompositeFieldContainer[Expression]
    min: _containers.RepeatedCompositeFieldContainer[Expression]
    multiply_divide: _containers.RepeatedCompositeFieldContainer[Expression]
    not_equal: _containers.RepeatedCompositeFieldContainer[Expression]
    now: bool
    result_of: int
    select: _containers.RepeatedCompositeFieldContainer[Expression]
    subtract: _containers.RepeatedCompositeFieldContainer[Expression]
    def __init__(self, constant: _Optional[int] = ..., result_of: _Optional[int] = ..., exists: _Optional[int] = ..., add: _Optional[_Iterable[_Union[Expression, _Mapping]]] = ..., subtract: _Optional[_Iterable[_Union[Expression, _Mapping]]] = ..., min: _Optional[_Iterable[_Union[Expression, _Mapping]]] = ..., max: _Optional[_Iterable[_Union[Expression, _Mapping]]] = ..., equal: _Optional[_Iterable[_Union[Expression, _Mapping]]] = ..., not_equal: _Optional[_Iterable[_Union[Expression, _Mapping]]] = ..., less: _Optional[_Iterable[_Union[Expression, _Mapping]]] = ..., less_or_equal: _Optional[_Iterable[_Union[Expression, _Mapping]]] = ..., multiply_divide: _Optional[_Iterable[_Union[Expression, _Mapping]]] = ..., select: _Optional[_Iterable[_Union[Expression, _Mapping]]] = ..., now: bool = ...) -> None: ...

class GetStatusRequest(_message.Message):
    __slots__ = []
    def __init__(self) -> None: ...

class LinkStatus(_message.Message):
    __slots__ = ["is_connected", "node_name", "refusal_cause", "round_trip_us", "sent_bytes"]
    IS_CONNECTED_FIELD_NUMBER: _ClassVar[int]
    NODE_NAME_FIELD_NUMBER: _ClassVar[int]
    REFUSAL_CAUSE_FIELD_NUMBER: _ClassVar[int]
    ROUND_TRIP_US_FIELD_NUMBER: _ClassVar[int]
    SENT_BYTES_FIELD_NUMBER: _ClassVar[int]
    is_connected: bool
    node_name: str
    refusal_cause: str
    round_trip_us: int
    sent_bytes: int
    def __init__(self, node_name: _Optional[str] = ..., is_connected: bool = ..., round_trip_us: _Optional[int] = ..., sent_bytes: _Optional[int] = ..., refusal_cause: _Optional[str] = ...) -> None: ...

class LookUpRequest(_message.Message):
    __slots__ = ["partition", "request_id"]
    PARTITION_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    partition: bytes
    request_id: bytes
    def __init__(self, partition: _Optional[bytes] = ..., request_id: _Optional[bytes] = ...) -> None: ...

class MoveLeaderRequest(_message.Message):
    __slots__ = ["node_name", "shard"]
    NODE_NAME_FIELD_NUMBER: _ClassVar[int]
    SHARD_FIELD_NUMBER: _ClassVar[int]
    node_name: str
    shard: int
    def __init__(self, shard: _Optional[int] = ..., node_name: _Optional[str] = ...) -> None: ...

class MoveLeaderResponse(_message.Message):
    __slots__ = []
    def __init__(self) -> None: ...

class NodeStatus(_message.Message):
    __slots__ = ["archivers_with_failed_access_reload", "certificate_remaining_seconds", "clock_error_us", "cluster_id", "cluster_version", "conflicting_sites", "counters", "cpu_time_us", "disk_available_bytes", "disk_used_bytes", "has_failed_access_reload", "is_clock_wrong", "is_disk_space_low", "is_time_unknown", "links", "missing_witness_sites", "newest_cluster_version", "node_name", "oldest_cluster_version", "outage", "pending_send_count", "replicas", "resident_memory_bytes", "shards", "site", "start_count", "state", "unreleased_shard_count", "uptime_us", "version", "worker_count"]
    class Outage(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    class State(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    class CountersEntry(_message.Message):
        __slots__ = ["key", "value"]
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: int
        def __init__(self, key: _Optional[str] = ..., value: _Optional[int] = ...) -> None: ...
    ARCHIVERS_WITH_FAILED_ACCESS_RELOAD_FIELD_NUMBER: _ClassVar[int]
    CERTIFICATE_REMAINING_SECONDS_FIELD_NUMBER: _ClassVar[int]
    CLOCK_ERROR_US_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_VERSION_FIELD_NUMBER: _ClassVar[int]
    CONFLICTING_SITES_FIELD_NUMBER: _ClassVar[int]
    COUNTERS_FIELD_NUMBER: _ClassVar[int]
    CPU_TIME_US_FIELD_NUMBER: _ClassVar[int]
    DISK_AVAILABLE_BYTES_FIELD_NUMBER: _ClassVar[int]
    DISK_USED_BYTES_FIELD_NUMBER: _ClassVar[int]
    HAS_FAILED_ACCESS_RELOAD_FIELD_NUMBER: _ClassVar[int]
    IMPAIRED: NodeStatus.Outage
    IS_CLOCK_WRONG_FIELD_NUMBER: _ClassVar[int]
    IS_DISK_SPACE_LOW_FIELD_NUMBER: _ClassVar[int]
    IS_TIME_UNKNOWN_FIELD_NUMBER: _ClassVar[int]
    LINKS_FIELD_NUMBER: _ClassVar[int]
    MISSING_WITNESS_SITES_FIELD_NUMBER: _ClassVar[int]
    NEWEST_CLUSTER_VERSION_FIELD_NUMBER: _ClassVar[int]
    NODE_NAME_FIELD_NUMBER: _ClassVar[int]
    NO_OUTAGE: NodeStatus.Outage
    NO_SHARD_AVAILABLE: NodeStatus.Outage
    OLDEST_CLUSTER_VERSION_FIELD_NUMBER: _ClassVar[int]
    OUTAGE_FIELD_NUMBER: _ClassVar[int]
    PENDING_SEND_COUNT_FIELD_NUMBER: _ClassVar[int]
    REPLICAS_FIELD_NUMBER: _ClassVar[int]
    RESIDENT_MEMORY_BYTES_FIELD_NUMBER: _ClassVar[int]
    SERVING: NodeStatus.State
    SHARDS_FIELD_NUMBER: _ClassVar[int]
    SITE_FIELD_NUMBER: _ClassVar[int]
    STARTING: NodeStatus.State
    START_COUNT_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    STATE_UNSPECIFIED: NodeStatus.State
    STOPPING: NodeStatus.State
    UNRELEASED_SHARD_COUNT_FIELD_NUMBER: _ClassVar[int]
    UPTIME_US_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    WORKER_COUNT_FIELD_NUMBER: _ClassVar[int]
    WORKER_UNRESPONSIVE: NodeStatus.Outage
    archivers_with_failed_access_reload: _containers.RepeatedScalarFieldContainer[str]
    certificate_remaining_seconds: int
    clock_error_us: int
    cluster_id: str
    cluster_version: int
    conflicting_sites: _containers.RepeatedScalarFieldContainer[str]
    counters: _containers.ScalarMap[str, int]
    cpu_time_us: int
    disk_available_bytes: int
    disk_used_bytes: int
    has_failed_access_reload: bool
    is_clock_wrong: bool
    is_disk_space_low: bool
    is_time_unknown: bool
    links: _containers.RepeatedCompositeFieldContainer[LinkStatus]
    missing_witness_sites: _containers.RepeatedScalarFieldContainer[str]
    newest_cluster_version: int
    node_name: str
    oldest_cluster_version: int
    outage: NodeStatus.Outage
    pending_send_count: int
    replicas: _containers.RepeatedCompositeFieldContainer[ReplicaStatus]
    resident_memory_bytes: int
    shards: _containers.RepeatedCompositeFieldContainer[ShardView]
    site: str
    start_count: int
    state: NodeStatus.State
    unreleased_shard_count: int
    uptime_us: int
    version: str
    worker_count: int
    def __init__(self, cluster_id: _Optional[str] = ..., node_name: _Optional[str] = ..., site: _Optional[str] = ..., version: _Optional[str] = ..., state: _Optional[_Union[NodeStatus.State, str]] = ..., missing_witness_sites: _Optional[_Iterable[str]] = ..., start_count: _Optional[int] = ..., uptime_us: _Optional[int] = ..., worker_count: _Optional[int] = ..., counters: _Optional[_Mapping[str, int]] = ..., pending_send_count: _Optional[int] = ..., replicas: _Optional[_Iterable[_Union[ReplicaStatus, _Mapping]]] = ..., shards: _Optional[_Iterable[_Union[ShardView, _Mapping]]] = ..., links: _Optional[_Iterable[_Union[LinkStatus, _Mapping]]] = ..., resident_memory_bytes: _Optional[int] = ..., disk_used_bytes: _Optional[int] = ..., disk_available_bytes: _Optional[int] = ..., cpu_time_us: _Optional[int] = ..., clock_error_us: _Optional[int] = ..., is_clock_wrong: bool = ..., is_time_unknown: bool = ..., outage: _Optional[_Union[NodeStatus.Outage, str]] = ..., certificate_remaining_seconds: _Optional[int] = ..., conflicting_sites: _Optional[_Iterable[str]] = ..., is_disk_space_low: bool = ..., cluster_version: _Optional[int] = ..., oldest_cluster_version: _Optional[int] = ..., newest_cluster_version: _Optional[int] = ..., unreleased_shard_count: _Optional[int] = ..., has_failed_access_reload: bool = ..., archivers_with_failed_access_reload: _Optional[_Iterable[str]] = ...) -> None: ...

class Operation(_message.Message):
    __slots__ = ["amount", "amount_expression", "bytes_value", "condition", "end_item", "expected_entries", "guard", "integer_value", "is_history", "item", "kind", "limit", "max", "max_expression", "min", "min_expression", "must_exist", "partition", "reverse", "value_expression"]
    class Kind(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    ADD: Operation.Kind
    AMOUNT_EXPRESSION_FIELD_NUMBER: _ClassVar[int]
    AMOUNT_FIELD_NUMBER: _ClassVar[int]
    APPEND: Operation.Kind
    BYTES_VALUE_FIELD_NUMBER: _ClassVar[int]
    CHECK_ABSENT: Operation.Kind
    CHECK_CONDITION: Operation.Kind
    CHECK_EQUALS: Operation.Kind
    CHECK_EXISTS: Operation.Kind
    CHECK_RANGE: Operation.Kind
    CONDITION_FIELD_NUMBER: _ClassVar[int]
    DELETE: Operation.Kind
    END_ITEM_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_ENTRIES_FIELD_NUMBER: _ClassVar[int]
    GET: Operation.Kind
    GUARD_FIELD_NUMBER: _ClassVar[int]
    INTEGER_VALUE_FIELD_NUMBER: _ClassVar[int]
    IS_HISTORY_FIELD_NUMBER: _ClassVar[int]
    ITEM_FIELD_NUMBER: _ClassVar[int]
    KIND_FIELD_NUMBER: _ClassVar[int]
    KIND_UNSPECIFIED: Operation.Kind
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    LOOK_UP: Operation.Kind
    MAX_EXPRESSION_FIELD_NUMBER: _ClassVar[int]
    MAX_FIELD_NUMBER: _ClassVar[int]
    MIN_EXPRESSION_FIELD_NUMBER: _ClassVar[int]
    MIN_FIELD_NUMBER: _ClassVar[int]
    MUST_EXIST_FIELD_NUMBER: _ClassVar[int]
    PARTITION_FIELD_NUMBER: _ClassVar[int]
    PUT: Operation.Kind
    REVERSE_FIELD_NUMBER: _ClassVar[int]
    SCAN: Operation.Kind
    STAMPED_PUT: Operation.Kind
    VALUE_EXPRESSION_FIELD_NUMBER: _ClassVar[int]
    amount: int
    amount_expression: Expression
    bytes_value: bytes
    condition: Expression
    end_item: bytes
    expected_entries: _containers.RepeatedCompositeFieldContainer[Entry]
    guard: Expression
    integer_value: int
    is_history: bool
    item: bytes
    kind: Operation.Kind
    limit: int
    max: int
    max_expression: Expression
    min: int
    min_expression: Expression
    must_exist: bool
    partition: bytes
    reverse: bool
    value_expression: Expression
    def __init__(self, kind: _Optional[_Union[Operation.Kind, str]] = ..., partition: _Optional[bytes] = ..., item: _Optional[bytes] = ..., bytes_value: _Optional[bytes] = ..., integer_value: _Optional[int] = ..., amount: _Optional[int] = ..., min: _Optional[int] = ..., max: _Optional[int] = ..., must_exist: bool = ..., end_item: _Optional[bytes] = ..., limit: _Optional[int] = ..., reverse: bool = ..., expected_entries: _Optional[_Iterable[_Union[Entry, _Mapping]]] = ..., guard: _Optional[_Union[Expression, _Mapping]] = ..., condition: _Optional[_Union[Expression, _Mapping]] = ..., amount_expression: _Optional[_Union[Expression, _Mapping]] = ..., min_expression: _Optional[_Union[Expression, _Mapping]] = ..., max_expression: _Optional[_Union[Expression, _Mapping]] = ..., value_expression: _Optional[_Union[Expression, _Mapping]] = ..., is_history: bool = ...) -> None: ...

class Page(_message.Message):
    __slots__ = ["bytes_count", "integer_count", "next_cursor", "partitions", "rows", "shard_count", "sum_high", "sum_low"]
    class Row(_message.Message):
        __slots__ = ["bytes_value", "integer_value", "is_history", "item", "partition"]
        BYTES_VALUE_FIELD_NUMBER: _ClassVar[int]
        INTEGER_VALUE_FIELD_NUMBER: _ClassVar[int]
        IS_HISTORY_FIELD_NUMBER: _ClassVar[int]
        ITEM_FIELD_NUMBER: _ClassVar[int]
        PARTITION_FIELD_NUMBER: _ClassVar[int]
        bytes_value: bytes
        integer_value: int
        is_history: bool
        item: bytes
        partition: bytes
        def __init__(self, partition: _Optional[bytes] = ..., item: _Optional[bytes] = ..., bytes_value: _Optional[bytes] = ..., integer_value: _Optional[int] = ..., is_history: bool = ...) -> None: ...
    BYTES_COUNT_FIELD_NUMBER: _ClassVar[int]
    INTEGER_COUNT_FIELD_NUMBER: _ClassVar[int]
    NEXT_CURSOR_FIELD_NUMBER: _ClassVar[int]
    PARTITIONS_FIELD_NUMBER: _ClassVar[int]
    ROWS_FIELD_NUMBER: _ClassVar[int]
    SHARD_COUNT_FIELD_NUMBER: _ClassVar[int]
    SUM_HIGH_FIELD_NUMBER: _ClassVar[int]
    SUM_LOW_FIELD_NUMBER: _ClassVar[int]
    bytes_count: int
    integer_count: int
    next_cursor: bytes
    partitions: _containers.RepeatedScalarFieldContainer[bytes]
    rows: _containers.RepeatedCompositeFieldContainer[Page.Row]
    shard_count: int
    sum_high: int
    sum_low: int
    def __init__(self, shard_count: _Optional[int] = ..., next_cursor: _Optional[bytes] = ..., rows: _Optional[_Iterable[_Union[Page.Row, _Mapping]]] = ..., partitions: _Optional[_Iterable[bytes]] = ..., sum_high: _Optional[int] = ..., sum_low: _Optional[int] = ..., integer_count: _Optional[int] = ..., bytes_count: _Optional[int] = ...) -> None: ...

class PageQuery(_message.Message):
    __slots__ = ["cursor", "item", "kind", "partition_prefix", "shard"]
    class Kind(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    ITEM_FIELD_NUMBER: _ClassVar[int]
    KIND_FIELD_NUMBER: _ClassVar[int]
    KIND_UNSPECIFIED: PageQuery.Kind
    PARTITIONS: PageQuery.Kind
    PARTITION_PREFIX_FIELD_NUMBER: _ClassVar[int]
    ROWS: PageQuery.Kind
    SHARD_FIELD_NUMBER: _ClassVar[int]
    SUM: PageQuery.Kind
    cursor: bytes
    item: bytes
    kind: PageQuery.Kind
    partition_prefix: bytes
    shard: int
    def __init__(self, kind: _Optional[_Union[PageQuery.Kind, str]] = ..., shard: _Optional[int] = ..., partition_prefix: _Optional[bytes] = ..., item: _Optional[bytes] = ..., cursor: _Optional[bytes] = ...) -> None: ...

class ReadOptions(_message.Message):
    __slots__ = ["max_staleness_ms", "mode", "page", "token"]
    class Mode(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    FRESH: ReadOptions.Mode
    LOCAL: ReadOptions.Mode
    MAX_STALENESS_MS_FIELD_NUMBER: _ClassVar[int]
    MODE_FIELD_NUMBER: _ClassVar[int]
    PAGE_FIELD_NUMBER: _ClassVar[int]
    PINNED: ReadOptions.Mode
    STRICT: ReadOptions.Mode
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    max_staleness_ms: int
    mode: ReadOptions.Mode
    page: PageQuery
    token: bytes
    def __init__(self, mode: _Optional[_Union[ReadOptions.Mode, str]] = ..., token: _Optional[bytes] = ..., max_staleness_ms: _Optional[int] = ..., page: _Optional[_Union[PageQuery, _Mapping]] = ...) -> None: ...

class ReplicaStatus(_message.Message):
    __slots__ = ["applied_index", "digest", "digest_index", "epoch_bytes", "has_history_conflict", "impairment", "is_computing_digest", "is_lagging", "is_learner", "is_pinned", "is_receiving_snapshot", "is_recovering", "is_unverified", "last_index", "open_record_count", "replication_lag_us", "retained_commit_count", "role", "shard", "term", "unconfirmed_write_count", "undecided_prepare_count", "voters", "waiting_piece_count"]
    class Impairment(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    class Role(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    APPLIED_INDEX_FIELD_NUMBER: _ClassVar[int]
    CANDIDATE: ReplicaStatus.Role
    DIGEST_FIELD_NUMBER: _ClassVar[int]
    DIGEST_INDEX_FIELD_NUMBER: _ClassVar[int]
    EPOCH_BYTES_FIELD_NUMBER: _ClassVar[int]
    FOLLOWER: ReplicaStatus.Role
    HAS_HISTORY_CONFLICT_FIELD_NUMBER: _ClassVar[int]
    IMPAIRMENT_FIELD_NUMBER: _ClassVar[int]
    IS_COMPUTING_DIGEST_FIELD_NUMBER: _ClassVar[int]
    IS_LAGGING_FIELD_NUMBER: _ClassVar[int]
    IS_LEARNER_FIELD_NUMBER: _ClassVar[int]
    IS_PINNED_FIELD_NUMBER: _ClassVar[int]
    IS_RECEIVING_SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    IS_RECOVERING_FIELD_NUMBER: _ClassVar[int]
    IS_UNVERIFIED_FIELD_NUMBER: _ClassVar[int]
    LAST_INDEX_FIELD_NUMBER: _ClassVar[int]
    LEADER: ReplicaStatus.Role
    LOG_STALLED: ReplicaStatus.Impairment
    NO_IMPAIRMENT: ReplicaStatus.Impairment
    OPEN_RECORD_COUNT_FIELD_NUMBER: _ClassVar[int]
    READS_STALLED: ReplicaStatus.Impairment
    REPLICATION_LAG_US_FIELD_NUMBER: _ClassVar[int]
    REPLICATION_STALLED: ReplicaStatus.Impairment
    RETAINED_COMMIT_COUNT_FIELD_NUMBER: _ClassVar[int]
    ROLE_FIELD_NUMBER: _ClassVar[int]
    ROLE_UNSPECIFIED: ReplicaStatus.Role
    SHARD_FIELD_NUMBER: _ClassVar[int]
    SLOW_LINKS: ReplicaStatus.Impairment
    STORE_BACKLOGGED: ReplicaStatus.Impairment
    TERM_FIELD_NUMBER: _ClassVar[int]
    UNCONFIRMED_WRITE_COUNT_FIELD_NUMBER: _ClassVar[int]
    UNDECIDED_PREPARE_COUNT_FIELD_NUMBER: _ClassVar[int]
    VOTERS_FIELD_NUMBER: _ClassVar[int]
    WAITING_PIECE_COUNT_FIELD_NUMBER: _ClassVar[int]
    WORKER_LATE: ReplicaStatus.Impairment
    applied_index: int
    digest: int
    digest_index: int
    epoch_bytes: int
    has_history_conflict: bool
    impairment: ReplicaStatus.Impairment
    is_computing_digest: bool
    is_lagging: bool
    is_learner: bool
    is_pinned: bool
    is_receiving_snapshot: bool
    is_recovering: bool
    is_unverified: bool
    last_index: int
    open_record_count: int
    replication_lag_us: int
    retained_commit_count: int
    role: ReplicaStatus.Role
    shard: int
    term: int
    unconfirmed_write_count: int
    undecided_prepare_count: int
    voters: _containers.RepeatedScalarFieldContainer[str]
    waiting_piece_count: int
    def __init__(self, shard: _Optional[int] = ..., role: _Optional[_Union[ReplicaStatus.Role, str]] = ..., term: _Optional[int] = ..., is_recovering: bool = ..., is_receiving_snapshot: bool = ..., last_index: _Optional[int] = ..., applied_index: _Optional[int] = ..., replication_lag_us: _Optional[int] = ..., is_lagging: bool = ..., unconfirmed_write_count: _Optional[int] = ..., undecided_prepare_count: _Optional[int] = ..., retained_commit_count: _Optional[int] = ..., waiting_piece_count: _Optional[int] = ..., open_record_count: _Optional[int] = ..., epoch_bytes: _Optional[int] = ..., digest_index: _Optional[int] = ..., digest: _Optional[int] = ..., is_computing_digest: bool = ..., impairment: _Optional[_Union[ReplicaStatus.Impairment, str]] = ..., is_unverified: bool = ..., has_history_conflict: bool = ..., is_pinned: bool = ..., is_learner: bool = ..., voters: _Optional[_Iterable[str]] = ...) -> None: ...

class RequestDigestRequest(_message.Message):
    __slots__ = ["shard"]
    SHARD_FIELD_NUMBER: _ClassVar[int]
    shard: int
    def __init__(self, shard: _Optional[int] = ...) -> None: ...

class RequestDigestResponse(_message.Message):
    __slots__ = []
    def __init__(self) -> None: ...

class RequestFlushRequest(_message.Message):
    __slots__ = []
    def __init__(self) -> None: ...

class RequestFlushResponse(_message.Message):
    __slots__ = ["write_buffer_bytes"]
    WRITE_BUFFER_BYTES_FIELD_NUMBER: _ClassVar[int]
    write_buffer_bytes: int
    def __init__(self, write_buffer_bytes: _Optional[int] = ...) -> None: ...

class Result(_message.Message):
    __slots__ = ["bytes_value", "entries", "integer_value", "is_scan", "operation_index"]
    BYTES_VALUE_FIELD_NUMBER: _ClassVar[int]
    ENTRIES_FIELD_NUMBER: _ClassVar[int]
    INTEGER_VALUE_FIELD_NUMBER: _ClassVar[int]
    IS_SCAN_FIELD_NUMBER: _ClassVar[int]
    OPERATION_INDEX_FIELD_NUMBER: _ClassVar[int]
    bytes_value: bytes
    entries: _containers.RepeatedCompositeFieldContainer[Entry]
    integer_value: int
    is_scan: bool
    operation_index: int
    def __init__(self, operation_index: _Optional[int] = ..., bytes_value: _Optional[bytes] = ..., integer_value: _Optional[int] = ..., entries: _Optional[_Iterable[_Union[Entry, _Mapping]]] = ..., is_scan: bool = ...) -> None: ...

class ShardView(_message.Message):
    __slots__ = ["durable_index", "leader", "shard", "stalled_for_us", "term", "waiter_count"]
    DURABLE_INDEX_FIELD_NUMBER: _ClassVar[int]
    LEADER_FIELD_NUMBER: _ClassVar[int]
    SHARD_FIELD_NUMBER: _ClassVar[int]
    STALLED_FOR_US_FIELD_NUMBER: _ClassVar[int]
    TERM_FIELD_NUMBER: _ClassVar[int]
    WAITER_COUNT_FIELD_NUMBER: _ClassVar[int]
    durable_index: int
    leader: str
    shard: int
    stalled_for_us: int
    term: int
    waiter_count: int
    def __init__(self, shard: _Optional[int] = ..., leader: _Optional[str] = ..., term: _Optional[int] = ..., durable_index: _Optional[int] = ..., waiter_count: _Optional[int] = ..., stalled_for_us: _Optional[int] = ...) -> None: ...

class Transaction(_message.Message):
    __slots__ = ["age", "discard_rejection", "failed_operation", "final_only", "id_partition", "id_scope", "intends_to_write", "operations", "read_options", "reject_reason", "request_id", "request_time", "resend_timeout_ms", "tag", "tokens"]
    AGE_FIELD_NUMBER: _ClassVar[int]
    DISCARD_REJECTION_FIELD_NUMBER: _ClassVar[int]
    FAILED_OPERATION_FIELD_NUMBER: _ClassVar[int]
    FINAL_ONLY_FIELD_NUMBER: _ClassVar[int]
    ID_PARTITION_FIELD_NUMBER: _ClassVar[int]
    ID_SCOPE_FIELD_NUMBER: _ClassVar[int]
    INTENDS_TO_WRITE_FIELD_NUMBER: _ClassVar[int]
    OPERATIONS_FIELD_NUMBER: _ClassVar[int]
    READ_OPTIONS_FIELD_NUMBER: _ClassVar[int]
    REJECT_REASON_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    REQUEST_TIME_FIELD_NUMBER: _ClassVar[int]
    RESEND_TIMEOUT_MS_FIELD_NUMBER: _ClassVar[int]
    TAG_FIELD_NUMBER: _ClassVar[int]
    TOKENS_FIELD_NUMBER: _ClassVar[int]
    age: int
    discard_rejection: bool
    failed_operation: int
    final_only: bool
    id_partition: bytes
    id_scope: IdScope
    intends_to_write: bool
    operations: _containers.RepeatedCompositeFieldContainer[Operation]
    read_options: ReadOptions
    reject_reason: RejectReason
    request_id: bytes
    request_time: int
    resend_timeout_ms: int
    tag: int
    tokens: _containers.RepeatedScalarFieldContainer[bytes]
    def __init__(self, request_id: _Optional[bytes] = ..., operations: _Optional[_Iterable[_Union[Operation, _Mapping]]] = ..., age: _Optional[int] = ..., tag: _Optional[int] = ..., final_only: bool = ..., id_partition: _Optional[bytes] = ..., discard_rejection: bool = ..., read_options: _Optional[_Union[ReadOptions, _Mapping]] = ..., intends_to_write: bool = ..., reject_reason: _Optional[_Union[RejectReason, str]] = ..., failed_operation: _Optional[int] = ..., id_scope: _Optional[_Union[IdScope, str]] = ..., tokens: _Optional[_Iterable[bytes]] = ..., resend_timeout_ms: _Optional[int] = ..., request_time: _Optional[int] = ...) -> None: ...

class IdScope(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = []

class Outcome(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = []

class RejectReason(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = []

class AbortReason(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = []

class Cause(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = []
