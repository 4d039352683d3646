// Merges the ranks' small pieces of a collective read or write into large ones.
//
// The file is cut into chunks, which are dealt to some of the ranks, the mergers, in turn. A round
// has one chunk for each. Every rank first tells the mergers what it has in which chunk. After that
// it takes part only in the rounds where it has something to do, in ascending order.
#pragma once

#include "mpi/collective/exchange.hpp"
#include "mpi/file/access.hpp"
#include "mpi/file/coverage.hpp"
#include "mpi/file/first_error.hpp"
#include "mpi/file/write_turns.hpp"

namespace tidelock::mpi::file {

class Merge {
 public:
  // `span` holds every rank's access, and each of those ascends. A failure of the file goes to
  // `first_error`, and the exchange goes on.
  Merge(collective::Exchange& exchange, File& file, Access& access, const Hints& hints,
        ByteSpan span, FirstError& first_error);

  // With `turns`, by which the chunks are then written, all ranks take part in every round.
  collective::Routine run(WriteTurns* turns);

 private:
  // What one rank has in one chunk.
  struct Piece {
    std::int64_t chunk;  // counted from the first of the span
    std::int64_t rank;
    std::int64_t runs = 0;
    std::int64_t bytes = 0;
  };
  // The same during its round.
  struct Parcel {
    int peer;
    std::span<Run> runs;
    MutableBytes bytes;
  };

  int merger_of(std::int64_t chunk) const;
  std::int64_t end_of_chunk(std::int64_t chunk) const;
  std::span<const Piece> take_round(std::span<const Piece>& pieces, std::int64_t round) const;

  void list_own_pieces();
  collective::Routine announce();
  void prepare_own(std::span<const Piece> pieces);
  void prepare_served(std::span<const Piece> pieces);
  ByteSpan served_span() const;
  void assemble_chunk();
  ByteSpan unwritten_span() const;
  void write_unguarded();
  void write_chunk();
  void read_chunk();
  collective::Routine write_round();
  collective::Routine read_round();

  collective::Exchange& exchange_;
  File& file_;
  Access& access_;
  FirstError& first_error_;
  const int me_;
  std::int64_t chunk_bytes_;
  std::int64_t first_chunk_;
  std::int64_t mergers_;  // there may be fewer chunks
  std::int64_t chunks_;

  std::vector<Piece> own_pieces_;
  std::vector<Piece> served_pieces_;  // those in the chunks that this rank merges

  // Of the current round.
  std::vector<Parcel> own_;
  std::vector<Parcel> served_;
  std::vector<Run> own_runs_;
  std::vector<Run> served_runs_;
  std::int64_t own_bytes_ = 0;
  collective::KeptMemory served_bytes_;
  collective::KeptMemory chunk_;
  Coverage coverage_;
  MutableBytes unwritten_;  // in `chunk_`
  std::int64_t unwritten_at_ = 0;
};

}  // namespace tidelock::mpi::file
