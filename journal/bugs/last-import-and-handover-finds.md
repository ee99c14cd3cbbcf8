# Gaps in the fixes to imports, corrections and handovers

**Found by** a model testing those fixes. Each is told with its kind:

- [A change for one person became a correction for everyone](change-follows-replacement.md).
- [`put-off-then-cancelled`, and a correction at the instant of a takeover](handover-plans-change.md).
