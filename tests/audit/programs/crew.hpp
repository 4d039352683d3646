// One generation of a group of the relay program: its window, and the calls of one step.
// Every word that a rank sends is a stamp, so the receiver knows what it must get.
#pragma once

#include <random>

#include "audit/programs/notes.hpp"

namespace audit {

class Crew {
 public:
  enum Call : Word {
    kAllreduce,
    kBcast,
    kAllgather,
    kAlltoall,
    kScan,
    kRing,
    kFence,
    kFenceSums,
    kCrossfire,
    kPostStart,
    kAwait,
    kFile,
    kCalls,
    kSetUp = kCalls,
    kVote
  };

  Crew(Notes& notes, MPI_Comm of, Word number, Word age, int largest, std::string files)
      : comm(of),
        group(number),
        generation(age),
        notes_(notes),
        largest_(largest),
        files_(std::move(files)) {
    MPI_Comm_rank(comm, &me);
    MPI_Comm_size(comm, &size_);
    left_ = (me + size_ - 1) % size_;
    right_ = (me + 1) % size_;
    for (Word call = 0; call <= kVote; call++) {
      calls_.push_back(&notes.add(audit::kCall, {group, generation, call}));
    }
  }
  Crew(const Crew&) = delete;
  ~Crew() {
    if (win != MPI_WIN_NULL) CHECK_MPI(MPI_Win_free(&win));
    if (file_ != MPI_FILE_NULL) MPI_File_close(&file_);
  }

  int set_up() {
    return noted(kSetUp, [&] {
      const MPI_Aint bytes = 8 * (1 + largest_ + state_words());
      heap_.resize((group + generation) % 2 ? bytes / 8 : 0);
      memory_ = heap_.data();
      int error = heap_.empty() ? MPI_Win_allocate(bytes, 8, MPI_INFO_NULL, comm, &memory_, &win)
                                : MPI_Win_create(memory_, bytes, 8, MPI_INFO_NULL, comm, &win);
      if (error) return win = MPI_WIN_NULL, error;
      MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
      if (files_.empty()) return 0;
      const std::string path = files_ + "/" + std::to_string(group << 16 | generation) + ".field";
      error =
          MPI_File_open(comm, path.c_str(), MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file_);
      if (error) file_ = MPI_FILE_NULL;
      return error;
    });
  }

  // All members draw alike.
  int step(std::mt19937_64& draws) {
    step_++;
    const Call call = Call(draws() % (files_.empty() ? kFile : kCalls));
    const int count = 1 + static_cast<int>(draws() % largest_ >> draws() % 16);
    const int root = static_cast<int>(draws() % size_);
    sent_.resize(size_t(count) * size_);
    for (size_t i = 0; i < sent_.size(); i++) sent_[i] = word(me, i);
    got_.assign(sent_.size(), kNothing);
    return noted(call, [&] { return perform(call, count, root); });
  }

  int vote(int& any) {
    return noted(kVote,
                 [&] { return MPI_Allreduce(MPI_IN_PLACE, &any, 1, MPI_INT, MPI_MAX, comm); });
  }

  // The part of the window that stands for the model's state. Its size differs between members.
  Word* state() const { return memory_ + 1 + largest_; }
  Word state_words() const { return 1 + mask(group, me) % (4 * largest_); }
  void forget_writes() const { memory_[0] = 0; }

  MPI_Comm comm;
  MPI_Win win = MPI_WIN_NULL;
  const Word group, generation;
  int me = 0;

 private:
  Word word(int member, Word index) const {
    return stamp(mask(group, member), index, generation << 28 | step_);
  }

  int noted(Call call, auto action) {
    Note& note = *calls_[call];
    note.began = now();
    note.facts[3] = step_;
    wrong_ = 0;
    notes_.begin(note);
    const int error = action();
    notes_.end(note, error);
    if (!error) note.facts[4] += wrong_, note.facts[5]++;
    if (note.longest_wait > 1'000'000)
      calls_[call] = &notes_.add(audit::kCall, {group, generation, call});
    return error;
  }

  // Compares only what a call that succeeded has filled.
  int expect(int error, const Word* words, Word count, auto expected) {
    for (Word i = 0; i < count && !error; i++) wrong_ += words[i] != expected(i);
    return error;
  }

  int perform(Call call, int count, int root) {
    MPI_Datatype type = MPI_UINT64_T;
    Word *sent = sent_.data(), *got = got_.data();
    const auto sum_below = [&](int end) {
      return [this, end](Word i) {
        Word sum = 0;
        for (int member = 0; member < end; member++) sum += word(member, i);
        return sum;
      };
    };
    const auto from = [&](int member) {
      return [this, member](Word i) { return word(member, i); };
    };
    switch (call) {
      case kAllreduce:
        return expect(MPI_Allreduce(sent, got, count, type, MPI_SUM, comm), got, count,
                      sum_below(size_));
      case kBcast:
        return expect(MPI_Bcast(sent, count, type, root, comm), sent, count, from(root));
      case kAllgather:
        return expect(MPI_Allgather(sent, count, type, got, count, type, comm), got, got_.size(),
                      [&](Word i) { return word(int(i / count), i % count); });
      case kAlltoall:
        return expect(MPI_Alltoall(sent, count, type, got, count, type, comm), got, got_.size(),
                      [&](Word i) { return word(int(i / count), Word(me) * count + i % count); });
      case kScan:
        return expect(MPI_Scan(sent, got, count, type, MPI_SUM, comm), got, count,
                      sum_below(me + 1));
      case kRing: {
        const int source = (me + size_ - root) % size_;
        return expect(MPI_Sendrecv(sent, count, type, (me + root) % size_, 0, got, count, type,
                                   source, 0, comm, MPI_STATUS_IGNORE),
                      got, count, from(source));
      }
      case kFenceSums: {
        const int error = add_between_fences(count, root);
        return expect(error, memory_ + 1, me == root ? count : 0, sum_below(size_));
      }
      case kCrossfire:
        return expect(crossfire(count), got, got_.size(),
                      [&](Word i) { return word(int(i / count), i % count); });
      case kFile:
        return share_file(count);
      default:
        int error = MPI_Barrier(comm);  // nobody still reads the last halo
        if (!error)
          error = call == kFence ? fence(count) : call == kAwait ? await(count) : post(count);
        error = expect(error, memory_ + 1, count, from(left_));
        return error ? error : MPI_Barrier(comm);
    }
  }

  int put(int count) {
    return MPI_Put(sent_.data(), count, MPI_UINT64_T, right_, 1, count, MPI_UINT64_T, win);
  }

  int fence(int count) {
    int error = MPI_Win_fence(0, win);
    if (!error) error = put(count);
    return error ? error : MPI_Win_fence(MPI_MODE_NOSUCCEED, win);
  }

  int add_between_fences(int count, int root) {
    std::fill_n(memory_ + 1, count, 0);
    int error = MPI_Win_fence(0, win);
    if (!error) {
      error = MPI_Accumulate(sent_.data(), count, MPI_UINT64_T, root, 1, count, MPI_UINT64_T,
                             MPI_SUM, win);
    }
    return error ? error : MPI_Win_fence(MPI_MODE_NOSUCCEED, win);
  }

  // Everybody sends to everybody at once, while a nonblocking collective is under way.
  int crossfire(int count) {
    std::vector<MPI_Request> requests(2 * size_ + 1);
    MPI_Ibarrier(comm, &requests.back());
    for (int peer = 0; peer < size_; peer++) {
      MPI_Isend(sent_.data(), count, MPI_UINT64_T, peer, 1, comm, &requests[peer]);
      MPI_Irecv(&got_[size_t(peer) * count], count, MPI_UINT64_T, peer, 1, comm,
                &requests[size_ + peer]);
    }
    int first = 0;
    for (MPI_Request& request : requests) {
      const int error = MPI_Wait(&request, MPI_STATUS_IGNORE);
      if (error && !first) first = error, MPIX_Comm_revoke(comm);
    }
    return first;
  }

  int post(int count) {
    MPI_Group all, origin, target;
    MPI_Comm_group(comm, &all);
    MPI_Group_incl(all, 1, &left_, &origin);
    MPI_Group_incl(all, 1, &right_, &target);
    int error = MPI_Win_post(origin, 0, win);
    if (!error) error = MPI_Win_start(target, 0, win);
    if (!error) error = put(count);
    if (!error) error = MPI_Win_complete(win);
    if (!error) error = MPI_Win_wait(win);
    for (MPI_Group* made : {&all, &origin, &target}) MPI_Group_free(made);
    return error;
  }

  // Only a wake-up ends this wait: for the neighbour's write, its death, or a revocation.
  int await(int count) {
    const Word mark = word(0, 0);
    int error = MPI_Win_lock(step_ % 2 ? MPI_LOCK_SHARED : MPI_LOCK_EXCLUSIVE, right_, 0, win);
    if (error) return error;
    put(count);
    MPI_Win_flush(right_, win);
    MPI_Accumulate(&mark, 1, MPI_UINT64_T, right_, 0, 1, MPI_UINT64_T, MPI_REPLACE, win);
    error = MPI_Win_unlock(right_, win);
    for (MPI_Count events = 0; !error && std::atomic_ref(memory_[0]).load() != mark;) {
      int state = 0;
      MPIX_Comm_rank_state(comm, left_, &state);
      error = state == MPIX_RANK_FAILED ? MPIX_ERR_PROC_FAILED : MPIX_Win_await(win, &events);
    }
    return error;
  }

  // The members' words alternate in the file. A write that succeeds anywhere is whole.
  int share_file(int count) {
    MPI_Datatype word_type = MPI_UINT64_T, comb;
    MPI_Type_create_resized(word_type, 0, 8 * MPI_Aint(size_), &comb);
    MPI_Type_commit(&comb);
    int error =
        MPI_File_set_view(file_, 8 * MPI_Offset(me), word_type, comb, "native", MPI_INFO_NULL);
    MPI_Type_free(&comb);
    if (!error)
      error = MPI_File_write_all(file_, sent_.data(), count, word_type, MPI_STATUS_IGNORE);
    if (error) return error;
    std::ifstream(files_ + "/" + std::to_string(group << 16 | generation) + ".field")
        .read(reinterpret_cast<char*>(got_.data()), std::ssize(got_) * 8);
    expect(0, got_.data(), got_.size(), [&](Word i) { return word(int(i % size_), i / size_); });
    calls_[kFile]->facts[4] += std::exchange(wrong_, 0);
    error = MPI_File_read_at_all(file_, 0, got_.data(), count, word_type, MPI_STATUS_IGNORE);
    error = expect(error, got_.data(), count, [&](Word i) { return word(me, i); });
    return error ? error : MPI_Barrier(comm);
  }

  Notes& notes_;
  int largest_, size_ = 0, left_ = 0, right_ = 0;
  std::string files_;
  Word step_ = 0, wrong_ = 0;
  Word* memory_ = nullptr;
  MPI_File file_ = MPI_FILE_NULL;
  std::vector<Word> heap_, sent_, got_;
  std::vector<Note*> calls_;
};

}  // namespace audit
