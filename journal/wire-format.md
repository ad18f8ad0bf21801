# A tagged wire format and rolling upgrades

## Problem

Messages were the components of records in declaration order, and a sealed type's variants were numbered by sorted class
name. Renaming a class could change the protocol, and any change needed a stop of every node.

## Options

| Option | Verdict |
|---|---|
| `.proto` files and generated classes | About 300 types would each exist twice, with a conversion in each direction, and vectors would be copied into `ByteString`s. Not built. |
| Jackson Smile, as in the catalog's files | Names are the tags, so a rename still changes the protocol. Not built. |
| The Protocol Buffers encoding through `CodedInputStream` and `CodedOutputStream`, driven by the declarations | Chosen. Any protobuf parser reads the messages, which a test checks. |

Nested messages are groups, which need no length and so take one pass. A vector is a bytes field whose length is padded to
five bytes and filled in afterwards, so its rows are still written once. A second occurrence of a shared filter is a varint
where the first was a group.

## Numbers

An annotation on each of some 1,200 members would bury the declarations, and a schema file read at run time would have
to be edited with every change. Members are numbered by position instead, with `@Tag` for exceptions, as in a C enum.
`WireSchemaTest` compares the result with a pinned list, so a reordering cannot pass unseen. This depends on the JVM
listing constants and permitted subclasses in class file order, which it does not promise; the same test would notice.

## Unknown fields

Protobuf skips them. Here that is unsafe: a node that ignores a new field of a scan, such as rows to leave out, answers
wrongly. So an unknown field is a retryable error, unless its number marks it as a hint. Null and zero are not written,
so a new field that is not yet in use costs an old node nothing. Objects first written inside a hint are not shared, since
a reader that skips them would number the later ones differently.

## The feature level

The catalog could raise it by itself once all nodes report a new version. It is an operator's command, because until then
any node can go back to the old build. The first version of that command called every node for its version and always
failed: brokers serve no calls. Nodes now report the version with their metrics.

A change of functions or time zone rules still needs a full stop. Rolling it would mean shipping both behaviors, and
choosing one for each statement.
