package io.willow.exec.function.string;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.NestedEncoding;
import io.willow.exec.function.runtime.BoundCall;
import io.willow.exec.function.runtime.Invocation;
import io.willow.exec.function.runtime.ParsedArgument;
import io.willow.exec.function.runtime.RowException;
import io.willow.exec.function.runtime.RowFunction;
import io.willow.exec.function.runtime.ValueBuffer;
import io.willow.memory.HeapLease;
import java.io.IOException;
import java.io.StringReader;
import java.util.function.BiConsumer;
import javax.xml.XMLConstants;
import javax.xml.namespace.QName;
import javax.xml.parsers.DocumentBuilder;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import javax.xml.xpath.XPathConstants;
import javax.xml.xpath.XPathExpression;
import javax.xml.xpath.XPathExpressionException;
import javax.xml.xpath.XPathFactory;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.NodeList;
import org.xml.sax.InputSource;
import org.xml.sax.SAXException;
import org.xml.sax.helpers.DefaultHandler;

/** XPath over XML text, with the JDK's parser, as in Spark. An empty argument gives NULL. */
public final class XmlFunctions {
  /** The heap of a document's tree and of XPath's index of it, per byte of text. */
  private static final int TREE_HEAP_FACTOR = 64;

  private static final int TEXT_HEAP_FACTOR = 12;

  /** An element and a text node take at least five characters. */
  private static final int MARKUP_HEAP_BYTES = 5 * TREE_HEAP_FACTOR;

  private static final int MAX_ENTITY_CHARACTERS = 16 << 10;

  private XmlFunctions() {}

  public static @Nullable RowFunction create(BoundCall bound) {
    return switch (bound.function()) {
      case XPATH ->
          evaluatePath(
              XPathConstants.NODESET, (call, nodes) -> setNodeValues(call, (NodeList) nodes));
      case XPATH_STRING ->
          evaluatePath(XPathConstants.STRING, (call, text) -> call.setString((String) text));
      case XPATH_BOOLEAN ->
          evaluatePath(XPathConstants.BOOLEAN, (call, flag) -> call.setBoolean((Boolean) flag));
      case XPATH_NUMBER ->
          evaluatePath(XPathConstants.NUMBER, (call, number) -> call.setDouble((Double) number));
      default -> null;
    };
  }

  private static RowFunction evaluatePath(
      QName resultType, BiConsumer<Invocation, Object> setResult) {
    ParsedArgument<XPathExpression> path = new ParsedArgument<>(1, XmlFunctions::compilePath);
    DocumentBuilder parser = createParser();
    return call -> {
      if (call.getLength(0) == 0 || call.getLength(1) == 0) {
        call.setNull();
        return;
      }
      String text = call.getString(0);
      long heapBytes = estimateHeapBytes(text);
      if (heapBytes > HeapLease.CAPACITY_BYTES) {
        throw new RowException(
            ErrorCode.LIMIT_EXCEEDED,
            call.getRow(),
            "An XML document needs more than %d bytes of heap, the limit for this --worker-memory,"
                .formatted(HeapLease.CAPACITY_BYTES));
      }
      call.reserveHeap(heapBytes);
      try {
        setResult.accept(
            call,
            path.get(call)
                .evaluate(parser.parse(new InputSource(new StringReader(text))), resultType));
      } catch (SAXException | IOException | XPathExpressionException e) {
        throw new IllegalArgumentException("Invalid XML (" + e.getMessage() + ")", e);
      }
    };
  }

  /** Each node starts or ends at one of three characters. Entities can expand to further nodes. */
  private static long estimateHeapBytes(String text) {
    long markupCount = text.chars().filter(c -> c == '<' || c == '=' || c == '&').count();
    long entityLength = text.contains("<!ENTITY") ? MAX_ENTITY_CHARACTERS : 0;
    return TREE_HEAP_FACTOR * entityLength
        + Math.min(
            (long) TREE_HEAP_FACTOR * text.length(),
            (long) TEXT_HEAP_FACTOR * text.length() + MARKUP_HEAP_BYTES * markupCount);
  }

  private static XPathExpression compilePath(String path) {
    try {
      return XPathFactory.newDefaultInstance().newXPath().compile(path);
    } catch (XPathExpressionException e) {
      throw new IllegalArgumentException("Invalid XPath expression (" + e.getMessage() + ")", e);
    }
  }

  /** A DOCTYPE can neither load a file or URL nor expand entities beyond a small size. */
  private static DocumentBuilder createParser() {
    try {
      DocumentBuilderFactory factory = DocumentBuilderFactory.newDefaultInstance();
      factory.setFeature(XMLConstants.FEATURE_SECURE_PROCESSING, true);
      factory.setFeature("http://xml.org/sax/features/external-general-entities", false);
      factory.setFeature("http://xml.org/sax/features/external-parameter-entities", false);
      factory.setFeature("http://apache.org/xml/features/nonvalidating/load-external-dtd", false);
      factory.setAttribute("jdk.xml.totalEntitySizeLimit", Integer.toString(MAX_ENTITY_CHARACTERS));
      DocumentBuilder parser = factory.newDocumentBuilder();
      // The default handler would also print each error.
      parser.setErrorHandler(new DefaultHandler());
      return parser;
    } catch (ParserConfigurationException e) {
      throw new IllegalStateException("The JDK's XML parser lacks a security feature", e);
    }
  }

  private static void setNodeValues(Invocation call, NodeList nodes) {
    ValueBuffer element = call.getBuffer().next();
    for (int index = 0; index < nodes.getLength(); index++) {
      if (nodes.item(index).getNodeValue() instanceof String value) {
        element.getWriter().writeUtf8(value);
        element.getWriter().finish(element.getSlot());
        NestedEncoding.writeElement(DataType.VARCHAR, element.getSlot(), call.getWriter());
      } else {
        call.getWriter().writeByte(NestedEncoding.NULL);
      }
    }
    call.setWritten();
  }
}
