package tideline.client;

/** What a put writes, or a check compares with. */
public sealed interface Operand permits Value, Expression {}
