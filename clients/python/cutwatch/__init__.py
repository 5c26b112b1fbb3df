"""Cutwatch's probe for Python on Linux. It follows docs/formats.md.

    import cutwatch

    with cutwatch.open_probe("replica-a") as probe:
        leader = probe.flag("leader")
        leader.set(True)
        send(probe.stamp(), payload)  # every outgoing message
        probe.accept(message.stamp)   # every incoming one, before acting on it
"""

from .opening import open_probe
from .probe import STAMP_HEADER, Channel, Flag, Gauge, Hold, KeyedFlag, KeyedGauge, Probe, key_of

__all__ = [
    "STAMP_HEADER",
    "Channel",
    "Flag",
    "Gauge",
    "Hold",
    "KeyedFlag",
    "KeyedGauge",
    "Probe",
    "key_of",
    "open_probe",
]
