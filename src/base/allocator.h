#pragma once

namespace duelcast {

// Segments, chunks and pictures come and go at every cut. By default their memory goes back to the kernel in
// between, and faulting it in again takes up to a sixth of the CPU.
void keep_freed_memory();
// A node finds each viewer gone from the TLB when its turn comes. The price is that its heap no longer
// shrinks. See journal/tls-records.md.
void use_huge_pages();
// mimalloc goes through a page's free blocks in turn, so a short-lived object gets one that has left the
// cache. From now on this thread first takes those that it has just deleted. It must last as long as the
// process. See journal/cold-memory.md.
void reuse_warm_blocks();

}  // namespace duelcast
