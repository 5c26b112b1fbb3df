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

_FAILED = ctypes.c_void_p(-1).value
_NO_ACCESS = 0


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


def _map(descriptor: int, size: int, access: int) -> int:
    address: int = _libc.mmap(None, size, access, mmap.MAP_SHARED, descriptor, 0)
    if address == _FAILED:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return address
