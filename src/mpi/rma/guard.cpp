#include "mpi/rma/guard.hpp"

#include <sys/rseq.h>

namespace tidelock::mpi::rma {

#if defined(__x86_64__)

// The sequence runs from label 1 to label 2. The kernel sends an interrupted one to label 4, which
// must follow the signature that the C library registered.
#define TIDELOCK_GUARDED(body)                                                  \
  ".pushsection __rseq_cs, \"aw\"\n .balign 32\n"                               \
  "3: .long 0, 0\n .quad 1f, 2f - 1f, 4f\n .popsection\n"                       \
  "0: leaq 3b(%%rip), %%rax\n movq %%rax, %%fs:8(%[area])\n"                    \
  "1: movq (%[word]), %%rax\n andq $~1, %%rax\n cmpq %[mine], %%rax\n"          \
  "jne %l[refused]\n" body                                                      \
  "\n2:\n .pushsection __rseq_failure, \"ax\"\n .long 0x53053053\n 4: jmp 0b\n" \
  ".popsection\n"
#define TIDELOCK_GUARD_INPUTS [area] "r"(__rseq_offset), [word] "r"(word_), [mine] "r"(mine_)
static_assert(RSEQ_SIG == 0x53053053 && offsetof(rseq, rseq_cs) == 8 && wire::Gate::kWanted == 1);

bool Guard::available() { return __rseq_size > 0; }

bool Guard::scatter(std::byte* base, const Run& run, const std::byte* packed) const {
  // Single words are common, in counters and in columns, and a string copy starts slowly.
  asm goto(TIDELOCK_GUARDED("movq %[packed], %%rsi\n movq %[first], %%rdx\n movq %[count], %%rax\n"
                            "cmpq $8, %[length]\n je 6f\n"
                            "5: movq %%rdx, %%rdi\n movq %[length], %%rcx\n rep movsb\n"
                            "addq %[stride], %%rdx\n decq %%rax\n jnz 5b\n jmp 2f\n"
                            "6: movq (%%rsi), %%rcx\n movq %%rcx, (%%rdx)\n addq $8, %%rsi\n"
                            "addq %[stride], %%rdx\n decq %%rax\n jnz 6b")
           :
           : TIDELOCK_GUARD_INPUTS, [packed] "rm"(packed), [first] "rm"(base + run.offset),
             [count] "rm"(run.count), [length] "r"(run.length), [stride] "r"(run.stride)
           : "rax", "rcx", "rdx", "rsi", "rdi", "cc", "memory"
           : refused);
  return true;
refused:
  return false;
}

bool Guard::store(std::atomic<std::uint64_t>& place, std::uint64_t value) const {
  asm goto(TIDELOCK_GUARDED("movq %[value], (%[place])")
           :
           : TIDELOCK_GUARD_INPUTS, [place] "r"(&place), [value] "r"(value)
           : "rax", "cc", "memory"
           : refused);
  return true;
refused:
  return false;
}

bool Guard::compare_and_swap(std::atomic<std::uint64_t>& place, std::uint64_t from,
                             std::uint64_t to) const {
  asm goto(
      TIDELOCK_GUARDED("movq %[from], %%rax\n lock cmpxchgq %[to], (%[place])") "jne %l[refused]"
      :
      : TIDELOCK_GUARD_INPUTS, [place] "r"(&place), [from] "r"(from), [to] "r"(to)
      : "rax", "cc", "memory"
      : refused);
  return true;
refused:
  return false;
}

#else  // Elsewhere every epoch goes through the engine.

bool Guard::available() { return false; }
bool Guard::scatter(std::byte*, const Run&, const std::byte*) const { return false; }
bool Guard::store(std::atomic<std::uint64_t>&, std::uint64_t) const { return false; }
bool Guard::compare_and_swap(std::atomic<std::uint64_t>&, std::uint64_t, std::uint64_t) const {
  return false;
}

#endif

}  // namespace tidelock::mpi::rma
