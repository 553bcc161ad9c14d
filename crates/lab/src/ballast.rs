//! Stand-in servers.

pub fn load(
    scenario: &crate::scenario::Scenario,
    _: &crate::rig::Rig,
    _: &tokio::runtime::Runtime,
) -> anyhow::Result<Option<()>> {
    anyhow::ensure!(scenario.cluster.ballast_chunks == 0, "`ballast_chunks` can't be honoured yet");
    Ok(None)
}
