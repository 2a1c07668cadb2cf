package tideline.client;

import com.google.protobuf.ByteString;

/**
 * Selects the rows of one partition whose items are in [start, end).
 *
 * @param end empty for no upper bound
 * @param limit the maximum number of rows, up to 10,000; with 0, a range with more rows rejects the
 *     transaction
 * @param isReverse selects the last rows of the range, in descending order
 */
public record Range(ByteString partition, ByteString start, ByteString end, int limit, boolean isReverse) {
  /** Returns the range of the items that begin with the item of {@code prefix}. */
  public static Range ofPrefix(Key prefix) {
    byte[] end = prefix.item().toByteArray();
    int length = end.length;
    while (length > 0 && end[length - 1] == (byte) 0xff) length--;
    if (length > 0)
      end[length - 1]++;
    return new Range(prefix.partition(), prefix.item(), ByteString.copyFrom(end, 0, length), 0, false);
  }

  /** The strings stand for their UTF-8 encoding. */
  public static Range of(String partition, String start, String end) {
    Key first = Key.of(partition, start);
    return new Range(first.partition(), first.item(), Arguments.encodeText("end", end), 0, false);
  }

  public Range withLimit(int rowCount) {
    return new Range(partition, start, end, rowCount, isReverse);
  }

  public Range withReverseOrder() {
    return new Range(partition, start, end, limit, true);
  }
}
