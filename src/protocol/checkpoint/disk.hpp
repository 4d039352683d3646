// What the stores of one machine share of the checkpoint folder. Whatever touches a file runs on a
// thread that serves nothing else. Any thread may call this.
//
// It writes all the segments that are waiting together, into as few packs as suit their sizes.
#pragma once

#include <atomic>
#include <mutex>

#include "protocol/checkpoint/image.hpp"
#include "protocol/checkpoint/unwritten.hpp"
#include "protocol/disk/contents.hpp"
#include "protocol/timing.hpp"

namespace tidelock::protocol::checkpoint {

class MemberSaves;

Outcome outcome_of(const disk::FileError& error);

class Disk {
 public:
  // It lasts for as long as a write needs a store's copy.
  struct Loan {
    std::shared_ptr<void> overdue;  // once the store has replaced that copy: see overdue()
  };

  struct Write {
    Host* host = nullptr;
    Name name;
    Part part;    // its location and outcome are filled in
    Image image;  // shares its blocks with the store's copy, which leaves them as they are
    std::shared_ptr<Loan> loan;
    bool is_awaited = false;  // by a sync
    std::string trouble;
    std::function<void(Write&)> done;  // in the store

    void give_back() { image = {}, loan.reset(); }
  };

  Disk(disk::Files& its_files, std::uint32_t its_job, MachineId self)
      : files(its_files), job(its_job), self_(self) {}

  void write(Write write);
  // `task` may block. What it returns is run in the store of `host`.
  void run(Host& host, std::function<std::function<void()>()> task);
  // The same, but what it returns is run at once, unless the stores have been left.
  void run_apart(std::function<std::function<void()>()> task);
  // Null if memory is short.
  virtual Block allocate(std::size_t bytes) = 0;
  std::shared_ptr<void> overdue() const { return overdue_; }
  // Whether a write has memory that no store needs, and which it will give back.
  bool has_overdue() const { return overdue_.use_count() > 1; }
  // No store is called afterwards. Tasks may yet be stuck in a file system, and use this object.
  void leave_stores();
  // Changes a save that counts in `awaited`. Either may be none.
  void await_instead(SaveId& counted, SaveId save) {
    awaited += (save ? 1 : 0) - (counted ? 1 : 0);
    counted = save;
  }
  // By the largest write so far. It is no less than that took, and zero if there was none.
  Time time_to_write(std::uint64_t bytes);
  // Whether the job may end, as far as this machine knows.
  bool is_done() const { return !unwritten.has_awaited() && awaited == 0; }
  // Whether it must then fail.
  bool lacks_a_save() const { return gave_up || unwritten.has_lost(); }

  disk::Files& files;
  const std::uint32_t job;  // its number in the folder
  // These four are set before any store is made.
  std::string owner_file;                      // see disk::require_owner()
  std::size_t keep = 1;                        // saves of each name
  MemberSaves* members = nullptr;              // in an ensemble
  std::optional<std::int64_t> restore_before;  // a step, for the saves of earlier jobs
  // The job has been warned of its end, so no save waits for others to be written with it.
  std::atomic<bool> hurried = false;
  // The whole job stops, so an offered save needs no second copy.
  std::atomic<bool> is_stopping = false;
  // Every rank has finalized. A save that then cannot be written is given up, and fails the job.
  std::atomic<bool> closing = false;
  Unwritten unwritten;
  // Segments of unwritten saves that its stores hold or held, and Notices. These outlast every
  // list.
  std::atomic<std::int64_t> awaited = 0;
  // A save was given up. This is set before that lowers a count, on every machine that counted it.
  std::atomic<bool> gave_up = false;
  // Held while this machine's cataloguer is at work. It guards what that has left in the catalog.
  std::mutex catalog_mutex;
  disk::JobsSaves catalogued;

 protected:
  ~Disk() = default;
  // On a thread that may block, and not before `delay` has passed.
  virtual void start(std::function<void()> task, Time delay) = 0;
  virtual Time now() const { return {}; }

 private:
  using Writes = std::vector<std::shared_ptr<Write>>;

  void gather();
  void write_waiting();
  void write_pack(const Writes& writes);
  void hand_over(Host& host, std::function<void()> action);

  const MachineId self_;
  const std::shared_ptr<void> overdue_ = std::make_shared<char>();
  std::mutex mutex_;
  std::map<std::pair<Name, std::uint32_t>, std::shared_ptr<Write>> waiting_;  // by segment
  bool writing_ = false;
  bool is_urgent_ = false;  // one of those is awaited
  bool stores_left_ = false;
  std::pair<std::uint64_t, Time> largest_write_;  // its bytes, and how long it took
  // These two belong to the one task that is writing.
  std::uint32_t packs_ = 0;
  bool failing_ = false;
};

}  // namespace tidelock::protocol::checkpoint
