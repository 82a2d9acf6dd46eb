//! Returns freed memory to the system.
//!
//! glibc keeps what a catch-up freed, in one arena per thread: five times a peer's live memory.
//! C libraries such as zstd allocate from it too, so a Rust global allocator would not be enough.
//! `journal/runtime.md` compares the alternatives. With other C libraries this module does nothing.

use std::time::Duration;

/// Trimming takes each arena's lock in turn, so it is rare and runs on a worker thread.
pub(crate) const TRIM_INTERVAL: Duration = Duration::from_secs(10);

/// Fixes two thresholds that glibc otherwise raises to 32 and 64 MiB after large allocations.
pub(crate) fn configure_allocator() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    #[expect(unsafe_code, reason = "no safe wrapper exists")]
    // SAFETY: `mallopt` takes no pointer, and sets these parameters under the allocator's lock.
    unsafe {
        // `malloc_trim` does not release the free space at the end of a thread's arena.
        libc::mallopt(libc::M_TRIM_THRESHOLD, 256 << 10);
        // Frames and compression contexts stay in the heap, where reuse costs no page fault.
        libc::mallopt(libc::M_MMAP_THRESHOLD, 4 << 20);
    }
}

/// Releases the free pages between live allocations.
pub(crate) fn trim_heap() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    #[expect(unsafe_code, reason = "no safe wrapper exists")]
    // SAFETY: `malloc_trim` takes no pointer, is thread-safe, and touches only free memory.
    unsafe {
        libc::malloc_trim(0);
    }
}
