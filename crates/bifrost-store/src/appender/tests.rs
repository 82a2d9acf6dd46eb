pub(super) fn intercept_sync(_: &std::fs::File) -> std::io::Result<()> {
    Ok(())
}
