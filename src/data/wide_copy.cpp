#include "data/wide_copy.hpp"

namespace tidelock {
namespace {

template <int Widest>
[[gnu::always_inline]] inline void copy_by(std::byte* to, const std::byte* from,
                                           std::int64_t length) {
  const auto move = [&](auto width) __attribute__((always_inline)) {
    constexpr int kBytes = width;
    *reinterpret_cast<Move<kBytes>*>(to) = *reinterpret_cast<const Move<kBytes>*>(from);
    to += kBytes, from += kBytes;
    asm("");  // or the compiler turns the loop back into memcpy
    return true;
  };
  in_moves<Widest>(lead_for<Widest>(to, length), length, move);
}

}  // namespace

#if defined(__x86_64__)

namespace {

// The processors that came before VBMI2 slow down for 64-byte moves.
int find_widest_move() {
  __builtin_cpu_init();
  if (__builtin_cpu_supports("avx512vbmi2") != 0) return 64;
  return __builtin_cpu_supports("avx2") != 0 ? 32 : 0;
}

[[gnu::target("avx512f")]] void copy_by_64(std::byte* to, const std::byte* from,
                                           std::int64_t length) {
  copy_by<64>(to, from, length);
}
[[gnu::target("avx2")]] void copy_by_32(std::byte* to, const std::byte* from, std::int64_t length) {
  copy_by<32>(to, from, length);
}

}  // namespace

const int kWidestMove = find_widest_move();

void copy_wide(std::byte* to, const std::byte* from, std::int64_t length) {
  if (kWidestMove == 0) return copy_by<16>(to, from, length);
  kWidestMove == 64 ? copy_by_64(to, from, length) : copy_by_32(to, from, length);
}

#else

const int kWidestMove = 0;
void copy_wide(std::byte* to, const std::byte* from, std::int64_t length) {
  copy_by<16>(to, from, length);
}

#endif

}  // namespace tidelock
