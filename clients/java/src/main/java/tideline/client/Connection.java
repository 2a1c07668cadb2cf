package tideline.client;

import tideline.v1.ExecuteBatch;

/** One stream to a node. Its methods do not block. */
interface Connection {
  boolean isWritable();

  /** Buffers the batch, also if the connection is not writable. */
  void writeBatch(ExecuteBatch batch);

  /** Ends the stream, which then reports no further event. */
  void close();
}
