"""Maps files. The mmap module would keep a descriptor, and close it even if its number had been reused."""

import ctypes
import mmap
import os
import weakref

_libc = ctypes.CDLL(None, use_errno=True)
_libc.mmap.restype = ctypes.c_void_p
_libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long]
_libc.munmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t]
_libc.madvise.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int]

_libc.fallocate.argtypes = [ctypes.c_int, ctypes.c_int, ctypes.c_long, ctypes.c_long]
_FAILED = ctypes.c_void_p(-1).value
_NO_ACCESS = 0
_UNSHARE_RANGE = 0x40
_XFS = 0x58465342


def shared_bytes(descriptor: int, size: int) -> memoryview:
    """The file's bytes, which stay mapped while any view of them is left."""
    address = _map(descriptor, size, mmap.PROT_READ | mmap.PROT_WRITE)
    content = (ctypes.c_ubyte * size).from_address(address)
    weakref.finalize(content, _libc.munmap, address, size).atexit = False
    return memoryview(content).cast("B")


def pin(descriptor: int) -> int:
    """Keeps the file open for this process alone, whatever becomes of the descriptor, until unpin or an exec."""
    address = _map(descriptor, mmap.PAGESIZE, _NO_ACCESS)
    _libc.madvise(address, mmap.PAGESIZE, mmap.MADV_DONTFORK)
    return address


def unpin(address: int) -> None:
    _libc.munmap(address, mmap.PAGESIZE)


def is_on_xfs(descriptor: int) -> bool:
    status = (ctypes.c_long * 32)()
    return bool(_libc.fstatfs(descriptor, status) == 0 and status[0] == _XFS)


def free_blocks(mapped: memoryview) -> None:
    """At once. Those of a file with no name would be freed some time after it is unmapped."""
    _libc.madvise(ctypes.addressof(ctypes.c_ubyte.from_buffer(mapped)), len(mapped), mmap.MADV_REMOVE)


def unshare_blocks(descriptor: int) -> None:
    """If there is room, no store to the file's mapping will need a new block."""
    _libc.fallocate(descriptor, _UNSHARE_RANGE, 0, os.fstat(descriptor).st_size)


def _map(descriptor: int, size: int, access: int) -> int:
    address: int = _libc.mmap(None, size, access, mmap.MAP_SHARED, descriptor, 0)
    if address == _FAILED:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return address
