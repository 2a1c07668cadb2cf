package tideline.client;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import tideline.v1.Page;
import tideline.v1.PageQuery;
import tideline.v1.ReadOptions;

/**
 * One pinned state of all shards. A pass blocks its thread. If a page fails, it throws as {@link
 * Result#requireSnapshot} does, so a pass that returns is complete.
 */
public final class Snapshot implements AutoCloseable {
  /** A pin lasts 15 s, so it survives two lost renewals and a failover. */
  private static final long RENEWAL_INTERVAL_MS = 3750;
  private static final int MAX_OPEN_SHARD_COUNT = 16;

  /**
   * Selects the rows whose partition starts with the prefix and, if there is an item, whose item equals it.
   */
  public record Filter(ByteString partitionPrefix, Optional<ByteString> item) {
    public static Filter of(String partitionPrefix) {
      return new Filter(Arguments.encodeText("partitionPrefix", partitionPrefix), Optional.empty());
    }

    public static Filter of(String partitionPrefix, String item) {
      return new Filter(of(partitionPrefix).partitionPrefix, Optional.of(Arguments.encodeText("item", item)));
    }
  }

  /** The exact sum of {@code integerCount} integers. It omits {@code bytesCount} values that are bytes. */
  public record Sum(BigInteger total, long integerCount, long bytesCount) {}

  private final Client client;
  private final ByteString token;
  private final int shardCount;
  private final Future<?> renewals;

  Snapshot(Client client, ByteString token, int shardCount) {
    this.client = client;
    this.token = token;
    this.shardCount = shardCount;
    // If the pin is lost, the next page reports it.
    Runnable renewPin = () -> client.submitRead(makeReadOptions());
    renewals = client.eventLoop.scheduleWithFixedDelay(
        renewPin, RENEWAL_INTERVAL_MS, RENEWAL_INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  /** Returns a value for {@link SnapshotOptions#setToken}. */
  public ByteString getToken() {
    return token;
  }

  /** The rows of a partition are consecutive and ascending. Partitions are not sorted. */
  public void visitRows(Filter filter, BiConsumer<Key, Value> visitor) {
    visitPages(PageQuery.Kind.ROWS, filter, page -> {
      for (Page.Row row : page.getRowsList()) {
        Value value = row.hasIntegerValue() ? Value.of(row.getIntegerValue()) : Value.of(row.getBytesValue());
        visitor.accept(new Key(row.getPartition(), row.getItem()), value);
      }
    });
  }

  /** Visits each partition that has a selected row once. */
  public void visitPartitions(Filter filter, Consumer<ByteString> visitor) {
    visitPages(PageQuery.Kind.PARTITIONS, filter, page -> page.getPartitionsList().forEach(visitor));
  }

  public Sum sumIntegers(Filter filter) {
    Sum[] sum = {new Sum(BigInteger.ZERO, 0, 0)};
    visitPages(PageQuery.Kind.SUM, filter, page -> {
      byte[] total = ByteBuffer.allocate(16).putLong(page.getSumHigh()).putLong(page.getSumLow()).array();
      sum[0] = new Sum(sum[0].total.add(new BigInteger(total)), sum[0].integerCount + page.getIntegerCount(),
          sum[0].bytesCount + page.getBytesCount());
    });
    return sum[0];
  }

  /** Lets the cluster drop the snapshot 15 s later. */
  @Override
  public void close() {
    renewals.cancel(false);
  }

  private ReadOptions.Builder makeReadOptions() {
    return ReadOptions.newBuilder().setMode(ReadOptions.Mode.PINNED).setToken(token);
  }

  private Request startRead(PageQuery.Builder query, int shard, ByteString cursor) {
    return client.submitRead(makeReadOptions().setPage(query.setShard(shard).setCursor(cursor)));
  }

  private void visitPages(PageQuery.Kind kind, Filter filter, Consumer<Page> visitor) {
    PageQuery.Builder query = PageQuery.newBuilder().setKind(kind).setPartitionPrefix(filter.partitionPrefix);
    filter.item.ifPresent(query::setItem);
    Deque<Request> reads = new ArrayDeque<>();
    int nextShard = 0;
    while (nextShard < shardCount || !reads.isEmpty()) {
      while (nextShard < shardCount && reads.size() < MAX_OPEN_SHARD_COUNT) {
        reads.addLast(startRead(query, nextShard++, ByteString.EMPTY));
      }
      Request read = reads.removeFirst();
      read.future.join().requireSnapshot();
      Page page = read.lastAnswer.getPage();
      if (!page.getNextCursor().isEmpty()) {
        Request next = startRead(query, read.message.getReadOptions().getPage().getShard(), page.getNextCursor());
        if (kind == PageQuery.Kind.ROWS) {
          // A partition may continue on the next page of its shard.
          reads.addFirst(next);
        } else {
          reads.addLast(next);
        }
      }
      visitor.accept(page);
    }
  }
}
