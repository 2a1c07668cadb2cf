package tideline.client;

import com.google.protobuf.ByteString;
import java.time.Duration;
import tideline.v1.ReadOptions;

/** Selects the snapshot of {@link Client#readSnapshot}. By default it reads the nearest copies. */
public final class SnapshotOptions {
  ReadOptions readOptions = ReadOptions.newBuilder().setMode(ReadOptions.Mode.LOCAL).build();
  final RequestOptions requestOptions = new RequestOptions();

  /** A fresh snapshot has everything that was confirmed before the call. */
  public SnapshotOptions setFresh(boolean isFresh) {
    readOptions = readOptions.toBuilder().setMode(isFresh ? ReadOptions.Mode.FRESH : ReadOptions.Mode.LOCAL).build();
    return this;
  }

  /** Makes the snapshot include all that the token's request wrote or saw. */
  public SnapshotOptions setToken(ByteString token) {
    readOptions = readOptions.toBuilder().setToken(token).build();
    return this;
  }

  /** Bounds the age of the commits that the snapshot may lack. The default is 2 s. */
  public SnapshotOptions setMaxStaleness(Duration maxStaleness) {
    long milliseconds = Arguments.convertToMilliseconds("maxStaleness", maxStaleness);
    readOptions = readOptions.toBuilder().setMaxStalenessMs((int) milliseconds).build();
    return this;
  }

  public SnapshotOptions setTimeout(Duration timeout) {
    requestOptions.setTimeout(timeout);
    return this;
  }
}
