// Lets a receiver on the same machine copy a long message straight from its sender's memory.
#include "mpi/message/loan.hpp"

#include <sys/prctl.h>
#include <sys/uio.h>
#include <unistd.h>

#include "base/clock.hpp"
#include "mpi/port/channel.hpp"
#include "mpi/port/port.hpp"
#include "mpi/port/srun_task.hpp"

namespace tidelock::mpi::message {
namespace {

// Where Yama restricts such copies, allows them to the descendants of this machine's engine.
std::uint64_t open_to_neighbours() {
  if (port::ranks_so_far() > 1 && !port::is_srun_task() && port::channel.shares_pids)
    prctl(PR_SET_PTRACER, port::channel.page->engine_pid);
  return getpid();
}

bool read_from(const Loan& loan, std::uint64_t address, MutableBytes out) {
  while (!out.empty()) {
    const iovec local{out.data(), out.size()};
    const iovec remote{reinterpret_cast<void*>(address), out.size()};  // NOLINT(*-int-to-ptr)
    const ssize_t copied = process_vm_readv(static_cast<pid_t>(loan.pid), &local, 1, &remote, 1, 0);
    if (copied <= 0) return false;
    address += copied;
    out = out.subspan(copied);
  }
  return true;
}

bool sealed(const Loan& loan) {
  std::uint64_t seal = 0;
  std::atomic_thread_fence(std::memory_order_seq_cst);
  return read_from(loan, loan.seal_address, std::as_writable_bytes(std::span(&seal, 1))) &&
         seal == loan.seal;
}

}  // namespace

Loan Lender::lend(const void* address) {
  static const std::uint64_t pid = open_to_neighbours();
  // Unlike anything that this memory, or another process with this pid, is likely to hold later.
  static std::uint64_t next_seal = (read_clock().count() * 0x9e3779b97f4a7c15 + pid) | 1;
  seal_.store(next_seal += 2);
  return {pid, reinterpret_cast<std::uint64_t>(address), reinterpret_cast<std::uint64_t>(&seal_),
          next_seal};
}

bool copy_loan(Rank lender, const Loan& loan, MutableBytes out) {
  if (loan.pid == 0 || !sealed(loan)) return false;
  if (lender != port::my_rank()) return read_from(loan, loan.address, out) && sealed(loan);
  // NOLINTNEXTLINE(*-int-to-ptr)
  std::copy_n(reinterpret_cast<const std::byte*>(loan.address), out.size(), out.data());
  return true;
}

}  // namespace tidelock::mpi::message
