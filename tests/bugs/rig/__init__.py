"""The rig of the cases in Python: real processes on loopback, in namespaces of their own. Standard library only."""

# flake8: noqa
from .case import CONTROL, CannotRun, need, play, say, sh, wait
from .clients import Bulk, Viewer, fresh, request
from .fleet import Fleet, lateness, main, points
from .load import report_of
from .machines import Machine, MachineFleet
from .network import drop, nft
from .platform import Receiver
