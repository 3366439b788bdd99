package io.syncline.storage.registry;

import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.component.MergeObserver;
import io.syncline.storage.component.MergeOutput;
import io.syncline.storage.component.ObservedTable;
import io.syncline.storage.component.ResolvedRow;
import io.syncline.storage.component.RowObserver;
import io.syncline.storage.sqlite.InternalRowWriter;
import java.util.List;

/** Passes each call to {@code observers}, in their order. */
record CompositeObserver(List<MergeObserver> observers) implements MergeObserver {
  @Override
  public void prepareTable(Table table) {
    observers.forEach(observer -> observer.prepareTable(table));
  }

  @Override
  public RowObserver openTable(ObservedTable table) {
    RowObserver[] rowObservers =
        observers.stream().map(observer -> observer.openTable(table)).toArray(RowObserver[]::new);
    return new RowObserver() {
      @Override
      public void observeRow(ResolvedRow row) {
        for (RowObserver observer : rowObservers) {
          observer.observeRow(row);
        }
      }

      @Override
      public void observeFailedExpression(Column column, RowState row) {
        for (RowObserver observer : rowObservers) {
          observer.observeFailedExpression(column, row);
        }
      }

      @Override
      public void finishRange() {
        for (RowObserver observer : rowObservers) {
          observer.finishRange();
        }
      }
    };
  }

  @Override
  public void observeDroppedValues(Table table, List<RowState> rows, MergeOutput output) {
    observers.forEach(observer -> observer.observeDroppedValues(table, rows, output));
  }

  @Override
  public void observeRepairedRow(Table table, RowKey key, MergeOutput output) {
    observers.forEach(observer -> observer.observeRepairedRow(table, key, output));
  }

  @Override
  public void finishCommit(Database database, InternalRowWriter output) {
    observers.forEach(observer -> observer.finishCommit(database, output));
  }
}
