package tideline.client;

import com.google.protobuf.ByteString;

/**
 * A key of the store. A partition, such as an account, lives on one shard, and its items are sorted
 * bytewise.
 */
public record Key(ByteString partition, ByteString item) {
  /** The strings stand for their UTF-8 encoding. */
  public static Key of(String partition, String item) {
    return new Key(Arguments.encodeText("partition", partition), Arguments.encodeText("item", item));
  }
}
