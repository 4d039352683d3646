#include "mpi/rma/guard.hpp"

#include <unistd.h>

#include <bit>

#include "mpi/port/channel.hpp"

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
static_assert(wire::Gate::kWanted == 1);
#define TIDELOCK_BEGIN_SEQUENCE                                                            \
  ".pushsection __rseq_cs, \"aw\"\n .balign 32\n"                                          \
  "3: .long 0, 0\n .quad 1f, 2f - 1f, 4f\n .popsection\n"                                  \
  ".pushsection __rseq_failure, \"ax\"\n .long 0x53053053\n 4: jmp 0f\n .popsection\n"     \
  "0: leaq 3b(%%rip), %%rax\n movq %%rax, 8(%[area])\n"                                    \
  "1: movl 4(%[area]), %%eax\n cmpl %%eax, (%[stage])\n je 5f\n xchgl %%eax, (%[stage])\n" \
  "5: movq %[word], %%rax\n andq $~1, %%rax\n cmpq %[permit], %%rax\n jne %l[refused]\n"
static_assert(offsetof(wire::Stage, core) == 0);
#define TIDELOCK_VECTORS                                                                   \
  "xmm0", "xmm1", "xmm2", "xmm3", "xmm4", "xmm5", "xmm6", "xmm7", "xmm8", "xmm9", "xmm10", \
      "xmm11", "xmm12", "xmm13", "xmm14", "xmm15"

// A string copy (6) starts slowly, so where it can be, a block goes by 32-byte moves (10) or by
// words (7), of which those at the ends may overlap. Single words (9) are common, in counters and
// in columns, and have a loop of their own.
bool guarded_scatter(const wire::Gate& gate, std::uint64_t permit, wire::Stage::Progress progress,
                     std::byte* base, const Run& run, const std::byte* packed) {
  // For a long block the string copy uses the caches better. But on some processors it crawls if
  // the two places lie alike within their pages.
  const auto lead = static_cast<std::uint64_t>(base + run.offset - packed - 1) % 4096;
  const bool wide = kWidestMove >= 32 && (run.length <= wire::Stage::kPieceBytes || lead < 64);
  asm goto(TIDELOCK_BEGIN_SEQUENCE
           "movq %[progress], %c[at_progress](%[stage])\n"
           "movq %[packed], %%rsi\n movq %[first], %%rdx\n movq %[count], %%rax\n"
           "cmpq $8, %[length]\n je 9f\n jb 6f\n cmpq $64, %[length]\n jbe 7f\n"
           "cmpb $0, %[wide]\n je 6f\n"

           "10: vmovdqu (%%rsi), %%ymm0\n vmovdqu %%ymm0, (%%rdx)\n"
           "movq %%rdx, %%rcx\n notq %%rcx\n andq $31, %%rcx\n incq %%rcx\n"
           "leaq -64(%[length]), %%rdi\n jmp 12f\n .p2align 5\n"
           "11: vmovdqu (%%rsi,%%rcx), %%ymm0\n vmovdqu 32(%%rsi,%%rcx), %%ymm1\n"
           "vmovdqu %%ymm0, (%%rdx,%%rcx)\n vmovdqu %%ymm1, 32(%%rdx,%%rcx)\n addq $64, %%rcx\n"
           "12: cmpq %%rdi, %%rcx\n jl 11b\n"
           "vmovdqu (%%rsi,%%rdi), %%ymm0\n vmovdqu 32(%%rsi,%%rdi), %%ymm1\n"
           "vmovdqu %%ymm0, (%%rdx,%%rdi)\n vmovdqu %%ymm1, 32(%%rdx,%%rdi)\n"
           "addq %[length], %%rsi\n addq %[stride], %%rdx\n decq %%rax\n jnz 10b\n"
           "vzeroupper\n jmp 2f\n"

           "6: movq %%rdx, %%rdi\n movq %[length], %%rcx\n rep movsb\n"
           "addq %[stride], %%rdx\n decq %%rax\n jnz 6b\n jmp 2f\n"

           "7: leaq -8(%[length]), %%rcx\n"
           "8: movq (%%rsi,%%rcx), %%rdi\n movq %%rdi, (%%rdx,%%rcx)\n subq $8, %%rcx\n jg 8b\n"
           "movq (%%rsi), %%rdi\n movq %%rdi, (%%rdx)\n"
           "addq %[length], %%rsi\n addq %[stride], %%rdx\n decq %%rax\n jnz 7b\n jmp 2f\n"

           ".p2align 5\n 9: movq (%%rsi), %%rcx\n movq %%rcx, (%%rdx)\n addq $8, %%rsi\n"
           "addq %[stride], %%rdx\n decq %%rax\n jnz 9b\n"
           "2:\n"
           :
           : [area] "r"(sequence_area), [stage] "r"(&port::channel.mailbox->stage),
             [word] "m"(gate.word), [permit] "rm"(permit),
             [progress] "r"(std::bit_cast<std::uint64_t>(progress)),
             [at_progress] "i"(offsetof(wire::Stage, progress)), [packed] "rm"(packed),
             [first] "rm"(base + run.offset), [count] "rm"(run.count), [length] "r"(run.length),
             [stride] "r"(run.stride), [wide] "m"(wide)
           : "rax", "rcx", "rdx", "rsi", "rdi", "cc", "memory", TIDELOCK_VECTORS
           : refused);
  return true;
refused:
  return false;
}

namespace {

// The store is the last instruction, so a sequence that has made it is over, and is not restarted.
template <class Word>
[[gnu::always_inline]] inline bool store_word(const wire::Gate& gate, std::uint64_t permit,
                                              std::byte* to) {
  wire::Stage& stage = port::channel.mailbox->stage;
  Word value = 0;
  std::memcpy(&value, stage.bytes.data(), sizeof value);
  asm goto(TIDELOCK_BEGIN_SEQUENCE
           "movq %[progress], %c[at_progress](%[stage])\n"
           "mov %[value], (%[to])\n"
           "2:\n"
           :
           : [area] "r"(sequence_area), [stage] "r"(&stage), [word] "m"(gate.word),
             [permit] "rm"(permit),
             [progress] "r"(std::bit_cast<std::uint64_t>(wire::Stage::one_word(sizeof value))),
             [at_progress] "i"(offsetof(wire::Stage, progress)), [value] "r"(value), [to] "r"(to)
           : "rax", "cc", "memory"
           : refused);
  return true;
refused:
  stage.clear();
  return false;
}

// A move for each of the registers that hold a step.
#define TIDELOCK_EACH(before, after)                                                  \
  ".if %c[move] == 64\n .irp i,0,1,2,3,4,5,6,7\n vmovups " before "%%zmm\\i" after    \
  "\n .endr\n .else\n .irp i,0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15\n vmovups " before \
  "%%ymm\\i" after "\n .endr\n .endif\n"
#define TIDELOCK_IN_STAGE "\\i*%c[move]+%c[at_bytes](%[stage],%%rsi)"
#define TIDELOCK_IN(buffer) "\\i*%c[move]-%c[step](%[" buffer "],%%rdx)"

// The steps use two places in turn. The progress is the sum of rdx, which is where the step ends,
// and rcx. A sequence that is restarted (6) first repeats the stores of the step that counts. The
// first and the last step may overlap the others, whose stores are aligned unless that would
// split an element.
template <int Move>
[[gnu::always_inline]] inline bool stream(const wire::Gate& gate, std::uint64_t permit,
                                          std::byte* to, const std::byte* from, std::int64_t length,
                                          const std::byte* anchor) {
  using Progress = wire::Stage::Progress;
  constexpr std::uint16_t kStep = kStreamStep;
  constexpr auto kFirst = std::bit_cast<std::uint64_t>(Progress{.last = kStep});
  constexpr auto kOtherPlace = std::bit_cast<std::uint64_t>(Progress{.place = kStep});
  // clang-format off
  asm goto(TIDELOCK_BEGIN_SEQUENCE
           "movq %c[at_progress](%[stage]), %%rcx\n movl %%ecx, %%edx\n"
           "testl %%edx, %%edx\n jnz 6f\n"
           "movq %[first], %%rcx\n movl %[step], %%edx\n xorl %%esi, %%esi\n jmp 8f\n"

           "6: movq %%rcx, %%rsi\n shrq $48, %%rsi\n subq %%rdx, %%rcx\n"
           TIDELOCK_EACH(TIDELOCK_IN_STAGE ", ", "")
           "jmp 9f\n .p2align 5\n"

           "7: leaq %c[step](%[anchor],%%rdx), %%rdx\n andq $-%c[move], %%rdx\n"
           "subq %[anchor], %%rdx\n"
           "cmpq %[length], %%rdx\n cmovg %[length], %%rdx\n"
           "xorq %[other], %%rcx\n xorl %[step], %%esi\n"
           "8:\n"
           TIDELOCK_EACH(TIDELOCK_IN("from") ", ", "")
           TIDELOCK_EACH("", ", " TIDELOCK_IN_STAGE)
           "leaq (%%rcx,%%rdx), %%rax\n movq %%rax, %c[at_progress](%[stage])\n"
           "9:\n"
           TIDELOCK_EACH("", ", " TIDELOCK_IN("to"))
           "cmpq %[length], %%rdx\n jl 7b\n"
           "2: vzeroupper\n"
           :
           : [area] "r"(sequence_area), [stage] "r"(&port::channel.mailbox->stage),
             [word] "m"(gate.word), [permit] "rm"(permit), [move] "i"(Move), [step] "i"(kStep),
             [first] "i"(kFirst), [other] "r"(kOtherPlace),
             [at_progress] "i"(offsetof(wire::Stage, progress)),
             [at_bytes] "i"(offsetof(wire::Stage, bytes)), [to] "r"(to), [from] "r"(from),
             [length] "r"(length), [anchor] "r"(anchor)
           : "rax", "rcx", "rdx", "rsi", "cc", "memory", TIDELOCK_VECTORS
           : refused);
  // clang-format on
  return true;
refused:
  return false;
}

}  // namespace

bool guarded_word(const wire::Gate& gate, std::uint64_t permit, std::byte* to,
                  std::int64_t length) {
  if (length == 8) return store_word<std::uint64_t>(gate, permit, to);
  if (length == 4) return store_word<std::uint32_t>(gate, permit, to);
  return length == 2 ? store_word<std::uint16_t>(gate, permit, to)
                     : store_word<std::uint8_t>(gate, permit, to);
}

bool guarded_stream(const wire::Gate& gate, std::uint64_t permit, std::byte* to,
                    const std::byte* from, std::int64_t length, std::int64_t element) {
  const bool aligned = (reinterpret_cast<std::intptr_t>(to) & (element - 1)) == 0;
  const std::byte* anchor = aligned ? to : nullptr;
  static_assert(kStreamStep == 8L * 64);
  return kWidestMove == 64 ? stream<64>(gate, permit, to, from, length, anchor)
                           : stream<32>(gate, permit, to, from, length, anchor);
}

#else  // Elsewhere the engine makes every write.

bool find_sequence_area() { return false; }
bool guarded_scatter(const wire::Gate&, std::uint64_t, wire::Stage::Progress, std::byte*,
                     const Run&, const std::byte*) {
  return false;
}
bool guarded_word(const wire::Gate&, std::uint64_t, std::byte*, std::int64_t) { return false; }
bool guarded_stream(const wire::Gate&, std::uint64_t, std::byte*, const std::byte*, std::int64_t,
                    std::int64_t) {
  return false;
}

#endif

}  // namespace tidelock::mpi::rma
