// The two ways in which the engine reaches a window's bytes.
#pragma once

#include <sys/types.h>

#include "base/mapping.hpp"
#include "engine/local/delegator.hpp"
#include "engine/local/file_pages.hpp"
#include "engine/local/gates.hpp"
#include "engine/local/oom_scores.hpp"
#include "engine/local/pager.hpp"
#include "protocol/rma/memory.hpp"
#include "wire/control.hpp"

namespace tidelock::engine {

// Memory that its rank allocated in the arena. The engine maps it at first use,
// because its threads would queue in the kernel to map a new window together. Where it is short of
// addresses, it reads and writes the arena's file.
class ArenaMemory : public protocol::Memory {
 public:
  // Throws std::system_error unless those bytes are all in the heaps.
  ArenaMemory(Gates& gates, Exposures& exposures, const Arena& arena, OomScores& scores, Rank owner,
              const wire::Expose& window);
  ~ArenaMemory() override { scores_.remove_window(mapping_); }

  bool is_exposed_elsewhere() const override { return exposed_.has_met_another(); }
  bool may_have_aliases() override { return exposed_.may_meet_another(); }
  bool is_hole(std::int64_t offset, std::int64_t length) const override;
  Result read(std::span<const Run> runs, std::byte* packed) override;
  Moved write(std::span<const Run> runs, const std::byte* packed) override;
  std::unique_ptr<protocol::GateSite> make_gate() override { return gates_.lend(place_); }

 private:
  std::byte* map() override;
  template <class Call, class Byte>
  Moved transfer(Call call, std::span<const Run> runs, Byte* packed) const;

  Gates& gates_;
  const Arena& arena_;
  OomScores& scores_;
  std::uint64_t place_;
  std::int64_t size_;
  Mapping mapping_;
  Exposures::Window exposed_;
};

// A program's own memory, which its rank copies if it is inside MPI. Otherwise it is reached by
// system calls. Each first touches the program's mark, so none reaches another program that the
// process has become by exec.
class ProcessMemory : public protocol::Memory {
 public:
  // Throws std::system_error if the first or last of `size` bytes cannot be read.
  ProcessMemory(Gates& gates, Exposures& exposures, RankPort& owner, const wire::Expose& window,
                std::uint64_t address, std::int64_t size);

  bool is_exposed_elsewhere() const override { return exposed_.has_met_another(); }
  bool may_have_aliases() override { return exposed_.may_meet_another(); }
  void look_again(std::shared_ptr<void>& for_rank) override;
  bool takes_rows() const override { return true; }
  bool may_stall() override { return files_.meet(address_, end_); }
  bool is_at_hand(std::span<const Run> runs, bool writes) override;
  Result read(std::span<const Run> runs, std::byte* packed) override;
  Moved write(std::span<const Run> runs, const std::byte* packed) override;
  std::unique_ptr<protocol::GateSite> make_gate() override;

 protected:
  Result load_unmapped(std::span<const Run> runs, std::byte* packed) override;
  Moved store_unmapped(std::span<const Run> runs, const std::byte* packed) override;
  // Calls `read` with a living thread's folder in /proc, and again if that thread has ended since.
  void read_mappings(const std::function<bool(const std::string& folder)>& read);
  void take_files_from(const FilePages& survey) { files_.copy_files_of(survey); }
  // Makes known what the survey found to be shared among these addresses.
  void expose(const FilePages& survey, const Stretch& addresses);
  // The first stretch of the window's addresses that ends after this one, and has been surveyed.
  virtual Stretch surveyed_from(std::int64_t address) const;
  Exposures::Window& exposed() { return exposed_; }
  const FilePages& files() const { return files_; }

 private:
  Moved copy(std::span<const Run> runs, std::byte* packed, bool writes);
  Moved copy_with_owner(std::span<const Run> runs, std::byte* packed, bool writes);
  Moved copy_by_calls(std::span<const Run> runs, std::byte* packed, bool writes);
  template <class Call>
  Moved transfer(Call call, std::size_t widest_gap, std::span<const Run> runs, std::byte* packed);
  template <class Test>
  bool try_other_threads(Test is_alive);

  Gates& gates_;
  RankPort& owner_;
  pid_t pid_ = owner_.pid;
  pid_t thread_ = pid_;  // the calls name a living thread, and the first may end before the others
  std::uint64_t mark_;
  std::uint64_t address_;
  std::uint64_t end_;
  FilePages files_;
  Pager pager_;
  Delegator delegator_;
  Exposures::Window exposed_;
};

}  // namespace tidelock::engine
