"""Reads and writes SeamFS files without a mount. Failures raise OSError, misuse ValueError."""

from .client import Client
from .file import File, Record, SurveyLayout
from .protection import Event, Protection, Quota
from .status import FileStatus

__all__ = ["Client", "Event", "File", "FileStatus", "Protection", "Quota", "Record", "SurveyLayout"]
