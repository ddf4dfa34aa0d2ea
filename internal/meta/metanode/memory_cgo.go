//go:build cgo

package metanode

/*
#include <malloc.h>

// glibc gives threads arenas of their own, and reuses a freed block only within its arena. Any thread
// replaces any block of Pebble's cache, so the arenas together grow to twice that cache. This runs before
// the runtime starts its threads.
__attribute__((constructor)) static void use_one_arena(void) {
#ifdef M_ARENA_MAX
	mallopt(M_ARENA_MAX, 1);
#endif
}
*/
import "C"

// isPebbleOffHeap says that Pebble allocates its blocks and memtables with malloc.
const isPebbleOffHeap = true
