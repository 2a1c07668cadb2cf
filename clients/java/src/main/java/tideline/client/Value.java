package tideline.client;

import com.google.protobuf.ByteString;

/** The state of one key. */
public sealed interface Value extends Operand {
  record Int(long value) implements Value {}

  record Bytes(ByteString value) implements Value {}

  record Absent() implements Value {}

  static Value of(long integer) {
    return new Int(integer);
  }

  static Value of(ByteString bytes) {
    return new Bytes(bytes);
  }

  /** The string stands for its UTF-8 encoding. */
  static Value of(String text) {
    return new Bytes(Arguments.encodeText("text", text));
  }

  /** Throws IllegalStateException unless the key holds an integer. */
  default long asLong() {
    if (this instanceof Int integer)
      return integer.value();
    throw new IllegalStateException("the value is " + getClass().getSimpleName() + "; expected Int");
  }

  /** Throws IllegalStateException unless the key holds bytes. */
  default ByteString asBytes() {
    if (this instanceof Bytes bytes)
      return bytes.value();
    throw new IllegalStateException("the value is " + getClass().getSimpleName() + "; expected Bytes");
  }
}
