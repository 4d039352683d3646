// Runs inlined work with the widest vectors and bit instructions that the processor has.
#pragma once

#include "data/wide_copy.hpp"

namespace tidelock {

#if defined(__x86_64__)
template <class Work>
[[gnu::target("avx2,bmi2,lzcnt")]] auto with_avx2(Work work) {
  return work();
}
#endif

template <class Work>
auto with_widest_vectors(Work work) {
#if defined(__x86_64__)
  if (kWidestMove != 0) return with_avx2(work);
#endif
  return work();
}

}  // namespace tidelock
