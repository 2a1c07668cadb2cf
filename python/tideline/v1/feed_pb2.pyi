from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class ClockStep(_message.Message):
    __slots__ = ["age", "size"]
    AGE_FIELD_NUMBER: _ClassVar[int]
    SIZE_FIELD_NUMBER: _ClassVar[int]
    age: int
    size: int
    def __init__(self, age: _Optional[int] = ..., size: _Optional[int] = ...) -> None: ...

class FeedBatch(_message.Message):
    __slots__ = ["clock_steps", "cursor", "node_time", "server_addresses", "transactions"]
    CLOCK_STEPS_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    NODE_TIME_FIELD_NUMBER: _ClassVar[int]
    SERVER_ADDRESSES_FIELD_NUMBER: _ClassVar[int]
    TRANSACTIONS_FIELD_NUMBER: _ClassVar[int]
    clock_steps: _containers.RepeatedCompositeFieldContainer[ClockStep]
    cursor: bytes
    node_time: int
    server_addresses: _containers.RepeatedScalarFieldContainer[str]
    transactions: _containers.RepeatedCompositeFieldContainer[FeedTransaction]
    def __init__(self, transactions: _Optional[_Iterable[_Union[FeedTransaction, _Mapping]]] = ..., cursor: _Optional[bytes] = ..., server_addresses: _Optional[_Iterable[str]] = ..., node_time: _Optional[int] = ..., clock_steps: _Optional[_Iterable[_Union[ClockStep, _Mapping]]] = ...) -> None: ...

class FeedChange(_message.Message):
    __slots__ = ["amount", "bytes_value", "integer_value", "is_deleted", "is_foreign", "item", "partition"]
    AMOUNT_FIELD_NUMBER: _ClassVar[int]
    BYTES_VALUE_FIELD_NUMBER: _ClassVar[int]
    INTEGER_VALUE_FIELD_NUMBER: _ClassVar[int]
    IS_DELETED_FIELD_NUMBER: _ClassVar[int]
    IS_FOREIGN_FIELD_NUMBER: _ClassVar[int]
    ITEM_FIELD_NUMBER: _ClassVar[int]
    PARTITION_FIELD_NUMBER: _ClassVar[int]
    amount: int
    bytes_value: bytes
    integer_value: int
    is_deleted: bool
    is_foreign: bool
    item: bytes
    partition: bytes
    def __init__(self, partition: _Optional[bytes] = ..., item: _Optional[bytes] = ..., bytes_value: _Optional[bytes] = ..., integer_value: _Optional[int] = ..., amount: _Optional[int] = ..., is_deleted: bool = ..., is_foreign: bool = ...) -> None: ...

class FeedRequest(_message.Message):
    __slots__ = ["cluster_id", "consumer_count", "consumer_index", "cursor", "end_cursor", "from_oldest", "partition_prefix", "start_time", "unordered", "until_present"]
    CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    CONSUMER_COUNT_FIELD_NUMBER: _ClassVar[int]
    CONSUMER_INDEX_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    END_CURSOR_FIELD_NUMBER: _ClassVar[int]
    FROM_OLDEST_FIELD_NUMBER: _ClassVar[int]
    PARTITION_PREFIX_FIELD_NUMBER: _ClassVar[int]
    START_TIME_FIELD_NUMBER: _ClassVar[int]
    UNORDERED_FIELD_NUMBER: _ClassVar[int]
    UNTIL_PRESENT_FIELD_NUMBER: _ClassVar[int]
    cluster_id: str
    consumer_count: int
    consumer_index: int
    cursor: bytes
    end_cursor: bytes
    from_oldest: bool
    partition_prefix: bytes
    start_time: int
    unordered: bool
    until_present: bool
    def __init__(self, cursor: _Optional[bytes] = ..., from_oldest: bool = ..., end_cursor: _Optional[bytes] = ..., until_present: bool = ..., unordered: bool = ..., partition_prefix: _Optional[bytes] = ..., consumer_index: _Optional[int] = ..., consumer_count: _Optional[int] = ..., cluster_id: _Optional[str] = ..., start_time: _Optional[int] = ...) -> None: ...

class FeedTransaction(_message.Message):
    __slots__ = ["changes", "is_primary", "request_id", "stamp"]
    CHANGES_FIELD_NUMBER: _ClassVar[int]
    IS_PRIMARY_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    STAMP_FIELD_NUMBER: _ClassVar[int]
    changes: _containers.RepeatedCompositeFieldContainer[FeedChange]
    is_primary: bool
    request_id: bytes
    stamp: bytes
    def __init__(self, stamp: _Optional[bytes] = ..., request_id: _Optional[bytes] = ..., changes: _Optional[_Iterable[_Union[FeedChange, _Mapping]]] = ..., is_primary: bool = ...) -> None: ...
