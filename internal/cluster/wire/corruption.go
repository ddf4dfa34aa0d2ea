package wire

// CorruptIndexReason is part of the refusal of MethodRaftProbe by a member that cannot open its files.
const CorruptIndexReason = "has a corrupt index"
