// What a glibc as old as 2.28 does not name. With such a one, the build puts this before each file.
// The kernel may lack the advice too, and then gives EINVAL.
#pragma once

#include <malloc.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>

#define MADV_POPULATE_WRITE 23
#ifndef SYS_pidfd_open
#define SYS_pidfd_open 434
#endif
#ifndef SYS_pidfd_getfd
#define SYS_pidfd_getfd 438
#endif

#if !__GLIBC_PREREQ(2, 30)
inline pid_t gettid() { return static_cast<pid_t>(syscall(SYS_gettid)); }
#endif
#if !__GLIBC_PREREQ(2, 33)
#define mallinfo2 mallinfo
#endif
#if !__GLIBC_PREREQ(2, 34)
#define _Fork() syscall(SYS_clone, SIGCHLD, 0, 0, 0, 0)
#endif
