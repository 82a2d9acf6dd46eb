//! Ends the process on a panic. A peer that has lost a thread would keep its lock and its API
//! while it goes stale; a restart recovers from the disk.

/// Makes a panic on any thread print its message and abort the process. A program that runs a
/// [`crate::Node`] calls this first. The node's event loop and workers abort even without it.
pub fn install_abort_on_panic() {
    let print_message = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |info| {
        print_message(info);
        std::process::abort();
    }));
}

/// Aborts the process if a panic unwinds through its scope.
pub(crate) struct AbortOnUnwind;

impl Drop for AbortOnUnwind {
    fn drop(&mut self) {
        if std::thread::panicking() {
            std::process::abort();
        }
    }
}
