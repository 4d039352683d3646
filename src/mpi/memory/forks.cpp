#include "mpi/memory/forks.hpp"

#include <pthread.h>
#include <sys/mman.h>

#include <map>

#include "mpi/port/channel.hpp"

namespace tidelock::mpi::memory {
namespace {

constexpr std::size_t kHugePage = 2 << 20;

struct Withheld {
  MutableBytes pages;
  std::uint64_t offset = 0;   // in the arena
  std::byte* copy = nullptr;  // private, for the child of the fork that is under way
};
auto& withheld = *new std::map<const std::byte*, Withheld>;
std::atomic<bool> has_shared = false;

// These describe the fork that is under way.
bool copies_whole = true;
pid_t parent = 0;
std::atomic<bool> catching = false;  // on_fault() stands in for the program's action
struct sigaction programs_action {};

void restore_action() {
  if (catching.exchange(false)) sigaction(SIGSEGV, &programs_action, nullptr);
}

// It lies as the block does among huge pages, so that those can be moved whole.
std::byte* room_for(MutableBytes pages) {
  const auto map = [](std::size_t bytes) {
    void* room = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    return room != MAP_FAILED ? static_cast<std::byte*>(room) : nullptr;
  };
  std::byte* const wide = pages.size() >= kHugePage ? map(pages.size() + kHugePage) : nullptr;
  if (wide == nullptr) return map(pages.size());
  const std::size_t lead = static_cast<std::size_t>(pages.data() - wide) % kHugePage;
  if (lead > 0) munmap(wide, lead);
  munmap(wide + lead + pages.size(), kHugePage - lead);
  madvise(wide + lead, pages.size(),
          MADV_NOHUGEPAGE);  // where they are the default, they fill holes
  return wide + lead;
}

// This is cheaper than faults, and huge pages are cheaper still, also to fork and to unmap. They
// are taken only where they will be filled. Advice is for the whole copy, which must stay one
// mapping.
void populate(const Withheld& block, std::byte* start, std::size_t bytes) {
  const std::size_t lead = -reinterpret_cast<std::uintptr_t>(start) % kHugePage;
  if (bytes >= lead + kHugePage) {
    madvise(block.copy, block.pages.size(), MADV_HUGEPAGE);
    madvise(start + lead, (bytes - lead) / kHugePage * kHugePage, MADV_POPULATE_WRITE);
    madvise(block.copy, block.pages.size(), MADV_NOHUGEPAGE);
  }
  madvise(start, bytes, MADV_POPULATE_WRITE);
}

// Holes stay holes, so untouched pages cost nothing.
bool make_copy(Withheld& block) {
  block.copy = room_for(block.pages);
  if (block.copy == nullptr) return false;
  const int arena = port::channel.arena;
  const auto first = static_cast<off_t>(block.offset);
  const off_t end = first + std::ssize(block.pages);
  for (off_t at = first; at < end;) {
    at = lseek(arena, at, SEEK_DATA);
    if (at < 0) return errno == ENXIO;
    if (at >= end) break;
    const off_t hole = std::min(lseek(arena, at, SEEK_HOLE), end);
    if (hole < 0) return false;
    populate(block, block.copy + (at - first), hole - at);
    while (at < hole) {  // one call reads under 2 GiB
      const ssize_t bytes = pread(arena, block.copy + (at - first), hole - at, at);
      if (bytes <= 0) return false;
      at += bytes;
    }
  }
  return true;
}

bool install_copy(Withheld& block) {
  const std::size_t bytes = block.pages.size();
  return block.copy == nullptr ||
         mremap(std::exchange(block.copy, nullptr), bytes, bytes, MREMAP_MAYMOVE | MREMAP_FIXED,
                block.pages.data()) != MAP_FAILED;
}

template <class Step>
bool for_every_block(Step step) {
  return std::ranges::all_of(withheld, [&](auto& entry) { return step(entry.second); });
}

void furnish_child() {
  if (copies_whole && for_every_block(install_copy)) return;
  constexpr std::string_view kWhy = "tidelock: cannot copy the windows for a forked child\n";
  std::ignore = write(STDERR_FILENO, kWhy.data(), kWhy.size());
  _exit(EXIT_FAILURE);
}

// Older fork handlers run in the child before in_child(), and their data may lie
// in a window. A fault with any other cause recurs, for the program to see.
void on_fault(int /*signal*/) {
  if (getpid() != parent) furnish_child();
  restore_action();
}

void catch_early_faults() {
  struct sigaction action {};
  action.sa_handler = on_fault;
  action.sa_flags = SA_ONSTACK;
  sigaction(SIGSEGV, nullptr, &programs_action);
  parent = getpid();
  catching = true;
  sigaction(SIGSEGV, &action, nullptr);
  sigset_t faults;
  sigemptyset(&faults);
  sigaddset(&faults, SIGSEGV);
  pthread_sigmask(SIG_UNBLOCK, &faults, nullptr);
}

void before_fork() {
  fork_lock.lock();
  if (has_shared && port::channel.mailbox != nullptr)
    port::channel.mailbox->has_forked_with_shared = true;
  copies_whole = for_every_block(make_copy);
  if (!withheld.empty()) catch_early_faults();
}

void in_parent() {
  restore_action();
  for (auto& [start, block] : withheld) {
    if (block.copy != nullptr) munmap(std::exchange(block.copy, nullptr), block.pages.size());
  }
  fork_lock.unlock();
}

void in_child() {
  furnish_child();
  restore_action();
  withheld.clear();
  has_shared = false;
  fork_lock.unlock();
}

// At load, so that the copy follows the program's own handlers, and the child's come after it.
const bool forks_are_handled = pthread_atfork(before_fork, in_parent, in_child) == 0;

}  // namespace

void ForkLock::lock() {
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  mutex_.lock();
  before_ = before;
}

void ForkLock::unlock() {
  const sigset_t before = before_;
  mutex_.unlock();
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

bool withhold_from_children(MutableBytes pages, std::uint64_t offset) {
  if (!forks_are_handled || madvise(pages.data(), pages.size(), MADV_DONTFORK) != 0) return false;
  withheld.emplace(pages.data(), Withheld{pages, offset});
  return true;
}

void share_with_children() { has_shared = true; }

void forget_withheld(const std::byte* start) { withheld.erase(start); }

}  // namespace tidelock::mpi::memory
