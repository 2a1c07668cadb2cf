package tideline.client;

import com.google.protobuf.ByteString;

/** One entry of a scan. */
public record Row(ByteString item, Value value) {}
