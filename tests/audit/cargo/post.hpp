// Numbered messages along each route, and a chain of large sums. None of it blocks the rank.
#pragma once

#include <array>

#include "audit/cargo/goods.hpp"

namespace audit::cargo {

// A series of requests, one at a time, that ends with an error or with one that says it is the
// last.
class Series {
 public:
  Series(Carrier& carrier, Kind kind, int route) : carrier_(carrier), kind_(kind), route_(route) {}

  // Returns whether the series goes on.
  bool advance(bool stopping) {
    if (over_) return false;
    if (request_ == MPI_REQUEST_NULL) start(stopping);
    int done = 0;
    MPI_Status status;
    const int result = MPI_Test(&request_, &done, &status);
    if (done || result != MPI_SUCCESS) finish(result, status);
    return !over_;
  }

 private:
  static constexpr Word kSumWords = 6000;

  int peer() const { return kind_ == kSend ? carrier_.target(route_) : carrier_.source(route_); }
  Trip entry(Word words) const {
    return {kind_, kind_ == kSum ? kSums : kMessages, Word(route_), Word(peer()), number_, 0,
            words};
  }

  void start(bool stopping) {
    number_++;
    if (kind_ == kSend) {
      sending_ = &carrier_.diary.add(entry(stopping ? 0 : carrier_.length()));
      out_.prepare(carrier_, 0, sending_->to, stamp_of(carrier_.rank, kMessages, route_, number_));
      CHECK_MPI(MPI_Isend(out_.data, static_cast<int>(sending_->to), MPI_UINT64_T, peer(), route_,
                          MPI_COMM_WORLD, &request_));
    } else if (kind_ == kReceive) {
      in_.prepare(carrier_, 0, carrier_.words, kUnread);
      CHECK_MPI(MPI_Irecv(in_.data, static_cast<int>(carrier_.words), MPI_UINT64_T, peer(), route_,
                          MPI_COMM_WORLD, &request_));
    } else {
      // The word after the others counts the ranks that want to stop.
      out_.prepare(carrier_, 0, kSumWords + 1, stamp_of(carrier_.rank, kSums, 0, number_), false);
      store(out_.data + kSumWords * 8, stopping);
      in_.prepare(carrier_, 0, kSumWords + 1, kUnread, false);
      CHECK_MPI(MPI_Iallreduce(out_.data, in_.data, kSumWords + 1, MPI_UINT64_T, MPI_SUM,
                               MPI_COMM_WORLD, &request_));
    }
  }

  void finish(int result, const MPI_Status& status) {
    over_ = result != MPI_SUCCESS;
    if (kind_ == kSend) {
      out_.spoil();
      over_ |= sending_->to == 0;
      return sending_->end(result);
    }
    int count = kSumWords;
    if (kind_ == kReceive) {
      count = static_cast<int>(carrier_.words);
      if (!over_) MPI_Get_count(&status, MPI_UINT64_T, &count);
      over_ |= count == 0;
    } else {
      over_ |= load(in_.data + kSumWords * 8) != 0;
      // This leaves words whose stamp is the sum of the ranks' stamps.
      for (Word index = 0; index < kSumWords; index++) {
        char* word = in_.data + index * 8;
        store(word, load(word) - (carrier_.ranks - 1) * word_of(0, index));
      }
    }
    Trip& trip = carrier_.diary.add(entry(count));
    carrier_.diary.attach(runs_of(in_.data, 0, kind_ == kSum ? kSumWords : carrier_.words));
    trip.end(result);
  }

  Carrier& carrier_;
  Kind kind_;
  int route_;
  Word number_ = 0;
  bool over_ = false;
  MPI_Request request_ = MPI_REQUEST_NULL;
  Trip* sending_ = nullptr;
  Crate in_, out_;
};

}  // namespace audit::cargo
