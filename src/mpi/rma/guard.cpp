#include "mpi/rma/guard.hpp"

#include <unistd.h>

#include <bit>

#include "mpi/port/channel.hpp"
#include "mpi/rma/steps.hpp"

// The C library registers each thread for restartable sequences, from glibc 2.35 on.
// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" [[gnu::weak]] const std::ptrdiff_t __rseq_offset;
extern "C" [[gnu::weak]] const unsigned __rseq_size;
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

namespace tidelock::mpi::rma {

#if defined(__x86_64__)

// The kernel's struct rseq, which old headers lack.
struct alignas(32) SequenceArea {
  std::uint32_t core_at_start = 0;
  volatile std::uint32_t core = 0;
  std::uint64_t sequence = 0;
};

namespace {

constexpr long kRseqCall = 334;
constexpr long kSignature = 0x53053053;

// Null if the kernel has no such sequences, or the engine could not visit this thread's cores.
SequenceArea* find_area() {
  cpu_set_t mine;
  cpu_set_t reachable;
  if (sched_getaffinity(0, sizeof mine, &mine) != 0) return nullptr;
  CPU_AND(&reachable, &mine, &port::channel.page->fenceable);
  if (!CPU_EQUAL(&reachable, &mine)) return nullptr;
  port::channel.mailbox->stage.core = sched_getcpu();
  if (&__rseq_size != nullptr && __rseq_size > 0) {
    std::byte* thread = nullptr;
    asm("movq %%fs:0, %0" : "=r"(thread));
    return reinterpret_cast<SequenceArea*>(thread + __rseq_offset);
  }
  [[gnu::tls_model("initial-exec")]] static thread_local SequenceArea own;
  return syscall(kRseqCall, &own, sizeof own, 0, kSignature) == 0 ? &own : nullptr;
}

}  // namespace

bool find_sequence_area() {
  [[gnu::tls_model("initial-exec")]] static thread_local bool sought = false;
  if (!std::exchange(sought, true)) sequence_area = find_area();
  return sequence_area != nullptr;
}

// A sequence runs from label 1 to label 2. The kernel sends an interrupted one to label 4, which
// must follow the signature. A thread that has changed cores says so before it checks the gate, so
// the engine, which fences the gate before it looks, visits the right core.
//
// The very next instruction confirms a store, since the owner may overwrite the only other sign of
// it. Somebody else finishes a delegated write, so there the Stage also has the thread's place.
static_assert(wire::Gate::kWanted == 1 && offsetof(wire::Stage, core) == 0);
#define TIDELOCK_NAME_SEQUENCE                                                       \
  ".if %c[delegated]\n leaq 2f(%%rip), %%rax\n movq %%rax, %c[at_after](%[stage])\n" \
  "movq %%rsp, %c[at_stack](%[stage])\n .endif\n"                                    \
  "leaq 3b(%%rip), %%rax\n movq %%rax, 8(%[area])\n"
#define TIDELOCK_CHECK                                                                  \
  "movl 4(%[area]), %%eax\n cmpl %%eax, (%[stage])\n je 5f\n xchgl %%eax, (%[stage])\n" \
  "5: movq %[word], %%rax\n andq $~1, %%rax\n cmpq %[permit], %%rax\n jne %l[refused]\n"

// The kernel clears the sequence's name whenever the thread loses its core, inside it or not. So a
// store in a loop repeats the checks only if the name is no longer its own.
#define TIDELOCK_BEGIN_SEQUENCE                                               \
  ".pushsection __rseq_cs, \"aw\"\n .balign 32\n"                             \
  "3: .long 0, 0\n .quad 1f, 2f - 1f, 4f\n .popsection\n"                     \
  ".pushsection __rseq_failure, \"ax\"\n .long 0x53053053\n"                  \
  "4: .if %c[loops]\n" TIDELOCK_NAME_SEQUENCE TIDELOCK_CHECK                  \
  ".endif\n jmp 0f\n .popsection\n"                                           \
  "0: .if %c[loops]\n leaq 3b(%%rip), %%rax\n .else\n" TIDELOCK_NAME_SEQUENCE \
  ".endif\n"                                                                  \
  "1: .if %c[loops]\n cmpq %%rax, 8(%[area])\n jne 4b\n .else\n" TIDELOCK_CHECK ".endif\n"

// The value goes from its source to the Stage and, if the gate permits, to the window. A thread
// that is interrupted keeps its registers, so the source is read once. The window's old bytes go to
// the Stage first.
#define TIDELOCK_STORE_BY(move, value, store)                                                     \
  asm goto(".ifeq %c[delegated]\n" move " (%[to]), %%" value "\n" move " %%" value                \
           ", %c[to_old](%[staged])\n .endif\n" move " (%[from]), %%" value "\n" move " %%" value \
           ", (%[staged])\n" TIDELOCK_BEGIN_SEQUENCE                                              \
           "movq %[progress], %c[at_progress](%[stage])\n" store                                  \
           ", (%[to])\n"                                                                          \
           "2: movq %[confirmed], %c[at_progress](%[stage])\n"                                    \
           :                                                                                      \
           : [area] "r"(area_), [stage] "r"(&stage_), [word] "m"(word_), [permit] "rm"(permit_),  \
             [progress] "r"(progress), [from] "r"(from), [to] "r"(to),                            \
             [staged] "r"(&stage_.values[progress_ >> kPlaceShift]), [loops] "i"(Loops ? 1 : 0),  \
             [delegated] "i"(IsDelegated ? 1 : 0), [confirmed] "re"(made),                        \
             [to_old] "i"(wire::Stage::kToOldValue),                                              \
             [at_progress] "i"(offsetof(wire::Stage, progress)),                                  \
             [at_after] "i"(offsetof(wire::Stage, after_store)),                                  \
             [at_stack] "i"(offsetof(wire::Stage, stack))                                         \
           : "rax", "rcx", "xmm0", "xmm1", "cc", "memory"                                         \
           : refused)
#define TIDELOCK_STORE(move, value) TIDELOCK_STORE_BY(move, value, move " %%" value)

namespace {

using Progress = wire::Stage::Progress;

[[gnu::always_inline]] inline void end_wide_moves() {
  asm volatile("vzeroupper" ::
                   : "xmm0", "xmm1", "xmm2", "xmm3", "xmm4", "xmm5", "xmm6", "xmm7", "xmm8", "xmm9",
                     "xmm10", "xmm11", "xmm12", "xmm13", "xmm14", "xmm15");
}

// The stores of one piece.
template <bool IsDelegated>
class Writer {
 public:
  Writer(const std::atomic<std::uint64_t>& word, std::uint64_t permit,
         wire::Stage& stage = port::channel.mailbox->stage)
      : word_(word), permit_(permit), stage_(stage) {
    area_->sequence = 0;  // so that no check of an earlier permit counts
  }

  template <int Bytes, bool Loops = false>
  [[gnu::always_inline]] bool store(std::byte* to, const std::byte* from) {
    const std::uint64_t progress = progress_ + std::bit_cast<std::uint64_t>(Progress{0, Bytes});
    const std::uint64_t made = (progress_ + Bytes) ^ kOtherPlace;
    if constexpr (Bytes == 1) TIDELOCK_STORE("movb", "cl");
    if constexpr (Bytes == 2) TIDELOCK_STORE("movw", "cx");
    if constexpr (Bytes == 4) TIDELOCK_STORE("movl", "ecx");
    if constexpr (Bytes == 8) TIDELOCK_STORE("movq", "rcx");
    if constexpr (Bytes == kPairBytes) {
      TIDELOCK_STORE_BY("vmovups", "xmm0",
                        "vpcmpeqd %%xmm1, %%xmm1, %%xmm1\n vpsrldq $4, %%xmm1, %%xmm1\n"
                        "vmaskmovps %%xmm0, %%xmm1");
    }
    if constexpr (Bytes == 16) TIDELOCK_STORE("movups", "xmm0");
    if constexpr (Bytes == 32) TIDELOCK_STORE("vmovups", "ymm0");
    if constexpr (Bytes == 64) TIDELOCK_STORE("vmovups", "zmm0");
    progress_ = made;
    return true;
  refused:
    stage_.progress = std::bit_cast<Progress>(progress_);
    return false;
  }

  // Stores are aligned, unless that would split an element.
  template <int Widest>
  [[gnu::always_inline]] bool block(std::byte* to, const std::byte* from, std::int64_t length,
                                    std::int64_t element) {
    const auto move = [&](auto width) __attribute__((always_inline)) {
      if constexpr (width == 16 && Widest > 16) end_wide_moves();
      return store<width, width == Widest>(std::exchange(to, to + width),
                                           std::exchange(from, from + width));
    };
    const std::int64_t lead = lead_for<Widest>(to, length);
    return in_moves<Widest>((lead & (element - 1)) == 0 ? lead : 0, length, move);
  }

 private:
  static constexpr int kPlaceShift = 8 * offsetof(Progress, place);
  static constexpr std::uint64_t kOtherPlace = std::uint64_t{wire::Stage::kPlaceBytes}
                                               << kPlaceShift;

  const std::atomic<std::uint64_t>& word_;
  const std::uint64_t permit_;
  SequenceArea* const area_ = sequence_area;
  wire::Stage& stage_;
  std::uint64_t progress_ = 0;  // as a Progress, before the next store
};

// Each step is stored while the cache lines of the next are on their way. Columns of words are
// common, and take turns at the two, so that neither waits.
template <int Widest, bool IsDelegated>
[[gnu::always_inline]] inline bool scatter_by(Writer<IsDelegated> writer, std::byte* base,
                                              std::span<const Run> runs, Source source,
                                              std::int64_t element) {
  Steps steps(runs);
  Run step = steps.next();
  if (step.count > 1) claim_lines(base, step);
  for (const std::byte* packed = source.start; step.count > 0;) {
    const Run next = steps.next();
    const auto [offset, length, count, stride] = step;
    std::byte* to = byte_at(base, offset);
    const std::byte* from = source.is_packed ? packed : byte_at(source.start, offset);
    const std::int64_t from_stride = source.is_packed ? length : stride;
    const bool by_turns = length == 8 && next.length == 8 && next.count == count;
    if (!by_turns) claim_lines(base, next);
    const std::byte* ahead = by_turns ? byte_at(base, next.offset) : to;
    const std::int64_t stride_ahead = by_turns ? next.stride : 0;
    for (std::int64_t i = 0; i < count && length == 8; ++i, to += stride, from += from_stride) {
      claim_line(ahead + i * stride_ahead);
      if (!writer.template store<8, true>(to, from)) return false;
    }
    const bool is_one_store = length == 8 || length == 16;  // a halo is often two cells wide
    if (Widest > 16 && length == 16) end_wide_moves();
    for (std::int64_t i = 0; i < count && length == 16; ++i, to += stride, from += from_stride) {
      if (!writer.template store<16, true>(to, from)) return false;
    }
    for (std::int64_t i = 0; i < count && !is_one_store; ++i, to += stride, from += from_stride) {
      if (!writer.template block<Widest>(to, from, length, element)) return false;
    }
    packed = byte_at(packed, step.bytes());
    step = next;
  }
  return true;
}

constexpr int kPairRegisterBytes = 16;

// Processors differ in what a masked store does if its register reaches into a page that faults.
// A write may give up by itself only before its first store.
bool has_pair_across_pages(const std::byte* to, std::int64_t length) {
  constexpr std::uintptr_t kPage = 4096;
  for (std::int64_t at = 0; at < length; at += kPairBytes) {
    if (reinterpret_cast<std::uintptr_t>(to + at) % kPage > kPage - kPairRegisterBytes) return true;
  }
  return false;
}

template <bool IsDelegated>
[[gnu::always_inline]] inline bool store_pairs(Writer<IsDelegated>& writer, std::byte* to,
                                               const std::byte* from, std::int64_t length) {
  for (std::int64_t at = 0; at < length; at += kPairBytes) {
    std::array<std::byte, kPairRegisterBytes> pair{};
    std::memcpy(pair.data(), from + at, kPairBytes);
    if (!writer.template store<kPairBytes>(to + at, pair.data())) return false;
  }
  return true;
}

// Stores widen until the offset is a multiple of every element's size. Each starts at a multiple of
// its own width, so no element that lies within the block reaches across its ends.
template <int Widest, bool IsDelegated>
[[gnu::always_inline]] inline bool store_mixed(Writer<IsDelegated>& writer, std::byte* base,
                                               Stretch block, const std::byte* from) {
  const auto lead = [&](auto width) __attribute__((always_inline)) {
    if ((block.begin & width) == 0 || block.end - block.begin < width) return true;
    return writer.template store<width>(
        byte_at(base, std::exchange(block.begin, block.begin + width)),
        std::exchange(from, from + width));
  };
  return lead(kWidth<1>) && lead(kWidth<2>) && lead(kWidth<4>) && lead(kWidth<8>) &&
         writer.template block<Widest>(byte_at(base, block.begin), from, block.end - block.begin,
                                       kLargestMixed);
}

// For elements that are mixed or pairs.
template <int Widest, bool IsDelegated>
[[gnu::noinline]] bool scatter_uneven(Writer<IsDelegated> writer, std::byte* base,
                                      std::span<const Run> runs, Source source,
                                      std::int64_t element) {
  const std::byte* packed = source.start;
  bool stored = true;
  if (element == kPairBytes) {
    for_each_block(runs, [&](const Stretch& block) {
      stored &= !has_pair_across_pages(byte_at(base, block.begin), block.end - block.begin);
    });
  }
  for_each_block(runs, [&](const Stretch& block) {
    const std::int64_t length = block.end - block.begin;
    const std::byte* from = source.is_packed ? packed : byte_at(source.start, block.begin);
    packed = byte_at(packed, length);
    stored = stored &&
             (element == kPairBytes ? store_pairs(writer, byte_at(base, block.begin), from, length)
                                    : store_mixed<Widest>(writer, base, block, from));
  });
  return stored;
}

template <int Widest, bool IsDelegated>
[[gnu::always_inline]] inline bool scatter_any(Writer<IsDelegated> writer, std::byte* base,
                                               std::span<const Run> runs, Source source,
                                               std::int64_t element) {
  return element == kPairBytes || element == kMixedElements
             ? scatter_uneven<Widest>(writer, base, runs, source, element)
             : scatter_by<Widest>(writer, base, runs, source, element);
}

// Runs `write` with the widest store as a constant.
template <class Write>
[[gnu::always_inline]] inline bool with_widest(Write write) {
  if (kWidestMove == 0) return write(kWidth<16>);
  const bool stored = kWidestMove == 64 ? write(kWidth<64>) : write(kWidth<32>);
  end_wide_moves();
  return stored;
}

}  // namespace

bool guarded_block(const wire::Gate& gate, std::uint64_t permit, std::byte* to,
                   const std::byte* from, std::int64_t length, std::int64_t element) {
  Writer<false> writer(gate.word, permit);
  if (length == 8) return writer.store<8>(to, from);
  if (element == kPairBytes) {
    return !has_pair_across_pages(to, length) && store_pairs(writer, to, from, length);
  }
  return with_widest([&](auto widest) __attribute__((always_inline)) {
    return writer.block<widest>(to, from, length, element);
  });
}

bool guarded_scatter(const wire::Gate& gate, std::uint64_t permit, std::byte* base,
                     std::span<const Run> runs, Source source, std::int64_t element) {
  return with_widest([&](auto widest) __attribute__((always_inline)) {
    return scatter_any<widest>(Writer<false>(gate.word, permit), base, runs, source, element);
  });
}

bool guarded_unpack(wire::Delegation& asked, std::uint64_t permit, std::byte* base,
                    std::span<const Run> runs, const std::byte* packed) {
  return with_widest([&](auto widest) __attribute__((always_inline)) {
    return scatter_any<widest>(Writer<true>(asked.state, permit, asked.stage), base, runs, {packed},
                               asked.write.element);
  });
}

#else  // Elsewhere the engine makes every write.

bool find_sequence_area() { return false; }
bool guarded_block(const wire::Gate&, std::uint64_t, std::byte*, const std::byte*, std::int64_t,
                   std::int64_t) {
  return false;
}
bool guarded_scatter(const wire::Gate&, std::uint64_t, std::byte*, std::span<const Run>, Source,
                     std::int64_t) {
  return false;
}
bool guarded_unpack(wire::Delegation&, std::uint64_t, std::byte*, std::span<const Run>,
                    const std::byte*) {
  return false;
}

#endif

}  // namespace tidelock::mpi::rma
