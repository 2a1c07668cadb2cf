package tideline.client;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Objects;

/** Checks and converts the caller's arguments. */
final class Arguments {
  /** Longer durations are shortened to this, which fits the API's 32-bit fields. */
  private static final Duration MAX_DURATION = Duration.ofDays(30);

  private Arguments() {}

  static ByteString encodeText(String name, String text) {
    ByteString bytes = ByteString.copyFromUtf8(Objects.requireNonNull(text, name));
    // An unpaired surrogate becomes "?", so two keys or request ids would become equal.
    if (!bytes.toStringUtf8().equals(text))
      throw new IllegalArgumentException(name + " has an unpaired surrogate");
    return bytes;
  }

  static ByteString requireNonEmpty(String name, ByteString bytes) {
    if (bytes.isEmpty())
      throw new IllegalArgumentException(name + " is empty");
    return bytes;
  }

  /** Returns at least 1. */
  static long convertToMilliseconds(String name, Duration duration) {
    if (duration.isNegative() || duration.isZero()) {
      throw new IllegalArgumentException(name + " is " + duration + "; it must be positive");
    }
    return Math.max((duration.compareTo(MAX_DURATION) < 0 ? duration : MAX_DURATION).toMillis(), 1);
  }
}
