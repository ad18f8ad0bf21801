package dev.skipline.engine.group;

import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ScratchArrays;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.engine.collect.NumericText;
import dev.skipline.engine.vector.Vectors;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Maps the strings of one column to longs that are equal exactly if the strings are. The first
 * strings decide the form. If they look like phone numbers or other long identifiers, each numeric
 * string is its {@link NumericText} and needs no dictionary. Otherwise every string, and NULL, has
 * an ID. Thread-safe.
 */
public final class TextWords {
  private static final int SAMPLE_ROWS = 16;

  /** Shorter numeric strings have few values, whose IDs take fewer bits. */
  private static final int MIN_PACKED_LENGTH = 6;

  /** The word of ID 0 among packed strings, none of which has a digit 0 after another digit. */
  private static final long FIRST_ID_WORD = 0x1000_0000_0000_0001L;

  private enum Form {
    UNDECIDED,
    IDS,
    PACKED
  }

  private final TextInterner interner;
  private volatile Form form = Form.UNDECIDED;

  /** Creates words whose dictionary is the only user of {@code memory}. */
  public TextWords(MemoryReservation memory) {
    this(new TextInterner(memory));
  }

  TextWords(TextInterner interner) {
    this.interner = interner;
  }

  boolean packsNumbers() {
    return form == Form.PACKED;
  }

  /** Decides the form by {@code text}, unless it is decided or {@code text} is empty. */
  void chooseForm(TextVector text) {
    if (form != Form.UNDECIDED || text.size() == 0) {
      return;
    }
    int balance = 0;
    for (int row = 0; row < Math.min(SAMPLE_ROWS, text.size()); row++) {
      if (!text.isNull(row)) {
        boolean isNumeric =
            text.getLength(row) >= MIN_PACKED_LENGTH
                && NumericText.packText(text.bytes(), text.starts()[row], text.ends()[row])
                    != NumericText.NOT_NUMERIC;
        balance += isNumeric ? 1 : -1;
      }
    }
    setForm(balance > 0 ? Form.PACKED : Form.IDS);
  }

  private synchronized void setForm(Form newForm) {
    form = form == Form.UNDECIDED ? newForm : form;
  }

  /** Returns whether the words of numeric strings are those of {@link NumericText}. */
  public boolean acceptPackedText() {
    if (form == Form.UNDECIDED) {
      setForm(Form.PACKED);
    }
    return packsNumbers();
  }

  /**
   * Returns the word of each row, in scratch arrays. Unless {@code insert} is set, the strings that
   * the dictionary lacks get a word that no other string has.
   */
  public LongVector encodeTexts(TextVector text, boolean insert) {
    chooseForm(text);
    if (!packsNumbers()) {
      return internTexts(text, insert);
    }
    long[] words = ScratchArrays.takeUninitializedLongs(text.size());
    if (!NumericText.packRows(text, words)) {
      IntArrayList rows = new IntArrayList();
      for (int row = 0; row < text.size(); row++) {
        if (words[row] == NumericText.NOT_NUMERIC && !text.isNull(row)) {
          rows.add(row);
        }
      }
      long[] ids = internTexts(text.selectRows(rows.elements(), rows.size()), insert).values();
      for (int i = 0; i < rows.size(); i++) {
        words[rows.getInt(i)] = FIRST_ID_WORD + ids[i];
      }
    }
    return new LongVector(text.size(), words, text.nulls());
  }

  private synchronized LongVector internTexts(TextVector text, boolean insert) {
    return interner.mapToIds(text, insert);
  }

  /** Whether the dictionary has over {@code maxCount} strings or {@code maxBytes} bytes. */
  public synchronized boolean exceedsSize(int maxCount, int maxBytes) {
    return interner.getValueCount() > maxCount || interner.getByteCount() > maxBytes;
  }

  /** Whether each of {@code words} is a string as {@link NumericText} packs it. */
  public boolean arePackedText(LongVector words) {
    return packsNumbers()
        && (!exceedsSize(0, 0)
            || Arrays.stream(words.values(), 0, words.size()).noneMatch(TextWords::isId));
  }

  /** Returns the strings by word, or null unless all words are IDs. */
  public synchronized @Nullable TextVector findDictionary() {
    return packsNumbers() ? null : (TextVector) interner.getValues();
  }

  private static boolean isId(long word) {
    return word >>> Integer.SIZE == FIRST_ID_WORD >>> Integer.SIZE;
  }

  /** Returns the strings of {@code words}, which may share the bytes of the dictionary. */
  public TextVector decodeWords(LongVector words) {
    if (arePackedText(words)) {
      return NumericText.unpackRows(words);
    }
    synchronized (this) {
      return (TextVector)
          (packsNumbers()
              ? decodeMixedWords(words)
              : Vectors.selectByCodes(interner.getValues(), words));
    }
  }

  private Vector decodeMixedWords(LongVector words) {
    Vector dictionary = interner.getValues();
    VectorBuilder texts = new VectorBuilder(DataType.TEXT, words.size());
    byte[] bytes = new byte[NumericText.MAX_LENGTH];
    for (int row = 0; row < words.size(); row++) {
      long word = words.values()[row];
      if (words.isNull(row)) {
        texts.appendNull();
      } else if (isId(word)) {
        texts.appendRow(dictionary, (int) (word - FIRST_ID_WORD));
      } else {
        texts.appendText(bytes, 0, NumericText.unpackText(word, bytes, 0));
      }
    }
    return texts.build();
  }
}
