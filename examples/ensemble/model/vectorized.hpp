// Compiles a function for each width of vector. The loader picks the widest that the processor has,
// and all give the same bits, so one binary serves a cluster of unlike machines.
#pragma once

// The loader would pick before ThreadSanitizer has started, and crash.
#if defined(__x86_64__) && !defined(__SANITIZE_THREAD__)
#define VECTORIZED [[gnu::target_clones("avx512f", "avx2", "default")]]
#else
#define VECTORIZED
#endif
