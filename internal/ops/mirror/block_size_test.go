package mirror

// Pebble passes each block of a table but the last through a channel from a global pool. The process fails if that
// channel was made in another synctest bubble, so the tests write tables of one block.
func init() { queueBlockBytes = 64 << 20 }
